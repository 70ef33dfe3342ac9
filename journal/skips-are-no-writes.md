# A skip is no write

`SkipEpochs` has the rule. [Skipped versions](skipped-versions.md) says why a restored peer skips at all.

## The problem

The end of a skip is a version, so everything that holds a version took it for a write.
A node's note demanded it of the next restore ([B2000](bugs/B2000-second-restore-claims-lost-writes.md)), and so did a witness's ([B2001](bugs/B2001-witness-stops-a-peer-that-lost-nothing.md)).
Two logs with the same writes and different skips were two histories. And `if_version` refused a write, though none had followed ([B2002](bugs/B2002-restore-refuses-a-resent-write.md)).
Each needless stop teaches an owner to sign a true loss away unread.

## The invariants

1. A peer stops if and only if a note shows an acknowledged write that no copy has, and that the owner has not signed away.
2. No number is given to two states, as long as there was a restore or some note shows that it was used.
3. A conditional write is taken only on the state that it names, and refused only if that state has gone.

`RestoresSimulation` holds the protocol to both directions of each, with a model that knows only lists of writes. 10,000 seeds of 40 steps passed.

## The options

| option | outcome |
|---|---|
| Note and seal the last write, and keep the skip's number as spent | Not built. A spent number silences every witness below it, which is B1840 again. The logs' known places and the owner's `--go-on-from` would still name skips. |
| Note the write as `place`, and the skip as `rival` | Not built. A primary of 0.3.0 would take that for a choice between two histories, and give writes up. |
| A second position in notes, seals, summaries and roll calls | Not built. Four formats and a wire version, and two rules while a partner runs 0.3.0. |
| Do not skip if a copy that was not restored has all that the backup has | Not built. That copy may be a snapshot, with a note as old, and then numbers are used again. It would not help a restore of both copies either. |
| **Name the skip's epoch after the last write** | Chosen. The epoch was 56 random bits that nobody read. Now any position that ends a skip says which write it stands for, wherever it is kept or sent, and no format changes. |

The name is the write's epoch plus its version, so a log is searched with one subtraction for each of its epochs.
A hash would have found only the last write before a skip, and not one that the log has gone on from.

A second restore of the same writes goes by way of the first one's number, if the primary's node remembers it. So records that were made in between still verify, and `if_version` takes that number too.

## What the simulation found

- The primary did not sync its note of a skip, so after a power cut the next restore forgot that number: 189 of 1,000 seeds. It is synced now.
- The place that the owner had signed to go on from counted as present in any log that had skipped its number: 6 of 1,000 seeds ([B2190](bugs/B2190-skip-passes-for-the-signed-write.md)).
- A first version let any log with the writes of a signed skip pass for it. Seed 961 of `MovesSimulation` then went on from a log with one write more than the owner had named. A signature names a state, so it is held to exactly that.

## A signature that the directory forgets

A directory keeps 16 placements. A witness that stayed away for longer stopped the peer again for writes that had been signed away ([B2191](bugs/B2191-forgotten-signature-stops-a-peer-again.md)).
Each node now keeps the time of the last signature after its note. Marking the skip instead was B1920. Excusing every note that is older than the history would excuse true losses.

## What is left

- A skip that 0.3.0 made has a random name. A note of it demands that very skip, as it did. A copy of 0.3.0 judges every skip so, and as the primary it still has B2000 and B2002.
- `if_version` is refused for the end of a skip that is in no backup, and that the primary's node does not remember: its folder is old too, or it has noted a later one. Nothing then tells that number from a lost write's, so the code is `version_gone`, and not `conflict`.
- If the last write of a backup was never confirmed, its number may be a lost write's too, and is refused.
