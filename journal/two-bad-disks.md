# Two bad disks

`Reached` has the rule.

## The problem

A copy that restarted on an old disk, beside an emptied partner, gave complete answers without acknowledged writes, and said nothing. The stores alone can't show that.
So each node notes, in its own folder and apart from `data/`, the last place that it knew to be on two disks, and tells its partners when they meet.

## The options

| option | outcome |
|---|---|
| Always wait for the owner's `--go-on-from` (4326ea64, on the branch `copies-wait`) | The safest, and one rule. But those are exactly the disks of a restore. Two conformance checks put old `data/` folders back, and require writes with no signature. P43 promises the same of a backup. |
| Wait only if the nodes did not stop cleanly | Not built. It would pass those checks by an accident of theirs: a wrong volume follows a clean stop, and a real restore follows a crash. |
| Let the owner's next write end the wait | Not built. A nightly job would give the writes up. |
| Wait, except where a restore is promised to serve; and report the loss there | Released in 0.2.0, and wrong: a customer's audit passed without an acknowledged revocation (B601). |
| Always wait, but let `peerlog restore` count as consent | Not built. A replica's host can run that command too, and it names no write. |
| **Always wait** | Chosen after all. A restore that loses writes costs the owner's signature and a new directory before the peer serves. |

A note is known, absent or unreadable. If one is unreadable, and neither the primary's nor every replica's is known, restarted copies wait as for a loss. One unreadable note beside a sound one needs no operator, since that is one damaged disk.

## What was wrong at first

- With three copies, one `--go-on-from` switched the check off for as long as its placement stood. The note now bears its placement, and a signature gives up only what was noted before it.
- After a conflict an operator may try one history and then the other, while both nodes remember the one that was served last. So a conflict notes both ends, and either will do until the next write.

## Syncing the note

At first no note was synced, so a power cut at both nodes took their last half minute ([B2192](bugs/B2192-power-cut-takes-the-notes.md)).

| option | outcome |
|---|---|
| Sync the note beside the log, at the same time | Not built. A crash could leave a note of a write that is on one disk. If that disk were then lost, the peer would stop for a write that nobody was promised. |
| Sync it at both nodes | Built later, for [B3223](bugs/B3223-a-power-cut-and-a-lost-replicas-folder.md). The primary hears a confirmation on the links' thread, which must not block. |
| **The replica confirms, syncs its note, and only then says that it shows the write** | Chosen. It is one sync for each batch, and overlaps a round trip. |

`CostIT` counts three syncs for a write, where it counted two, and the same four frames. Syncing such a file alone took 0.07 ms, as the median of 500.
`WriteBenchmark` ran alternately without and with that sync, on cores that were overloaded ninefold by other work, so these figures mostly show waits for a core:

| writes a second | without | with |
|---|---|---|
| from one writer | 141, 127, 153 | 120, 118, 96 |
| from 64 | 5,983, 4,790, 5,404 | 4,060, 5,043, 3,024 |

## What can't be detected

- Every node that had the write loses its own folder too, or goes back with it, and [no witness](witnesses.md) has read it. A node whose key is out of the directory is not asked for its note.
- Writes from before a node first served with this release.

