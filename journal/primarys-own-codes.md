# A primary keeps its own codes

`replication.CodeWriter` makes them, `CodeLedger` keeps them, and `PastCheck` holds a checkpoint to them.

## The problem

[A rebuilt primary checks its replica](checked-rebuilds.md) by the code on the last entry. That left three bugs: an altered past ([B2180](bugs/B2180-rebuild-believes-an-altered-past.md)), any facts while that code is not the primary's own ([B3224](bugs/B3224-in-four-states-a-primary-believes-its-replicas.md)), and a first write that reads the whole peer ([B3037](bugs/B3037-first-write-after-a-placement-reads-the-peer.md)).

## The options

| option | outcome |
|---|---|
| Each store keeps each version's code, and a checkpoint has them | Not built. A replica of 0.4.0 keeps none, so a host need only leave them out. |
| The same, and a version with no code is given up | Not built. An honest peer would lose its `as_of` for a lost disk in the month after an upgrade. |
| The same, and the placement says from which version they are required | Not built. A replica that goes back to 0.4.0 for a day makes a gap, and an ordinary rebuild then needs the owner. It is the way on, once no copy can go back. |
| Say in the epoch's number that codes were kept | Not built. It spends the epoch's random bits, and does not bind the epoch's first version. |
| **The primary appends each code to a file in its node's folder** | Chosen. Nothing that a replica says can turn it off, and no frame or store changes. It does nothing for a new machine. |

## One pass for all versions

A sum for each version would need memory for each, or a pass for each install of rules. So each version gets a secret odd weight, and only the weighted total is compared. An event counts its fact's hash for the weights of all later versions.
A weight is the step of a keyed function, so those of a run of versions add up with one subtraction. The last version is one of them, and a rebuild reads the facts once, as before, and once more for each other key in the file.

`WeightedSumsTest` holds that pass to the sum that a real store had at each version, through new indexes, added columns, skips, sweeps and a transfer.

The file may be of another history, as after an operator has chosen between two. Only the codes up to the last place that the checkpoint shares are used. A host that hides that by giving other epochs gets a stop for lost writes instead.

## A new key

| option | outcome |
|---|---|
| Write codes with no sum until the reading is done | Not built. A host could keep one, and later offer any facts at that version. |
| Read on another thread | Not built. The simulations could not run it, and the writes meanwhile must be followed anyway. |
| **Read 4,096 events in each turn, and write with the last key meanwhile** | Chosen. Those writes can be checked as well as the one before them, and the owner hears that a former primary's key is still in use. |

When the reading ends, the file gets a code of the primary's own for the last version, with no write. So from its first seconds on, a primary checks a replica whoever wrote last.

## Wrong guesses

- A new primary that can't check was to wait for its owner. [That failed](bugs/B3224-in-four-states-a-primary-believes-its-replicas.md#the-attempt).
- A write under the last key made the owner's next signature begin the doubt again, in a placement that was never sent, so that the doubt could not end. The control of B3034 showed it. The primary now says `not_yet`, which changes nothing.
- The weights were first drawn from the host's random numbers, which gave every seed of the simulations another meaning. They are now derived from the node's secret and the meeting.
  Seed 8546 then showed a needless stop, which has nothing to do with codes, and is not mended. The primary is given a disk of a second history, and the replica notes that conflict. It is then given a disk of a third, which differs from the replica's in a write that nobody saw. The logs are matched, neither end in the note is in them, and the peer asks for a signature. 200,000 further seeds of the code before this change showed no such stop.

## What is left

- The file is not synced, so a power cut leaves the last half minute's versions unchecked. So is a version that was logged but not confirmed when its epoch ended, unless it is the last.
- A host can make a number readable that was skipped.
