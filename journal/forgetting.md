# Old versions: exports, and forgetting

## The problem

`as_of` was checked against the newest exports alone. An owner removed a secret row from a private relation and then exported the relation. A rival counted down from the version in any verdict, and read the row.
A line that was loaded by mistake and removed at once could also be read for 30 days, and the disclosure log did not show that an old version had been read.

## Exports

A call now needs the export both at the version that it reads and at the newest (77347483). One method, `Program.exportsSince`, serves calls, proofs, paths and `explain`.
The cache of expansions needed no change, since a snapshot's generation already stands for both programs.

Checking every version in between was rejected. Each row that the caller gets was readable by it at that version, so nothing is gained, and an export that was withdrawn for a day would spoil every earlier audit record.

The simulation's judge called the new denials unjust on its first seed: it knew only the newest exports. It now has the rule too, and its oracle refuses any row that breaks it.

## Forgetting

The interface says that `forget` makes no version. So it can't be a log entry, and the log's comparison does not notice a disk that has missed it.

| option | why not, or why |
|---|---|
| A log entry that raises the version | By far the least code, but against the interface. |
| The client tells each copy | A rebuilt copy replays the log from version 1, and has the past again. |
| Each copy takes the higher of the two oldest versions at a meeting | A replica's host, or just its short `store.retention`, would erase the primary's past. |
| **The order is a record of its own, with the primary's MAC** | Taken (b2f5d4f8). |

Each copy sends its order before an epoch opens, so neither serves before it has the other's. The primary takes one back only under its own MAC, or when it has to believe its replica about the facts too:
while its log ends in another node's write, or the peer has had another primary since its store was stamped.

That last case was missing at first. A primary was moved away, the owner forgot, and it was moved back with no write in between. Its log still ended in its own work, so it refused the order and served the forgotten row.
Widening the condition was not enough, since the order arrived after the store had been stamped anew, and a kill in between would have lost it for good. So the replica's order rides in its `Welcome`, and is saved before the stamp.
If the replica's disk was lost during such a move, only the former copy had the order. So an answer in a roll call carries it too.

It signs the order again at each meeting, so a new primary's MAC is at the replica before its first write. The MAC covers the version's epoch, so an order of one history means nothing in another.

Reading stops at once, by the `oldestVersion` that retention already had. A mark at that version makes the next pass sweep, and a crash in between repeats it. `retainFrom` had to become monotonic, or a sweep under way would have lowered the floor again.

It is not erasure. The replication log, and backups, keep the rows. The replica's host has read them anyway.

## Under faults

Two real nodes took 4,408 writes, 132 orders and about 40,000 `as_of` reads from three clients. Each node in turn was killed, emptied, and put on an older disk, and the replica was then moved to a third node.
No read gave a row of a version whose order had been acknowledged, and every complete answer had exactly its version's row. That was one run, by the author's script, which is not in the project.
