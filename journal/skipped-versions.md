# A version's number is never used again

`replication.SkippedVersions` has the rule.

## The problem

After writes were given up, the next write took the first of their numbers. So `as_of` gave a second complete answer for one version (B604).

## The options

| option | outcome |
|---|---|
| An entry that jumps | Not built. It needs a new disk format and wire version, so the fault would stay until every operator had confirmed them. |
| Skip with the first write | Not built. That write's `if_version` would name a version that is no longer the last, and a replica of 0.2.0 refuses entries of another epoch. |
| **Empty entries, before the epoch opens, marked by the last bits of their epoch** | Chosen. Every release has made only odd epochs. Catch-ups, checkpoints and backups carry them unchanged. |

The primary skips past the highest number in any node's note, in a conflict, or in a former copy's answer. If the owner signs and no note says how far the peer had got, as on two new machines, it skips a million.

## What was wrong at first

- A skip counted as a write, so it would have made an operator's first choice between two histories final. It now leaves the choice open.
- A long skip trimmed the log under a catch-up that had begun. The copies now meet again after it.
- An old disk with a write that had been given up was overwritten as "left behind". A number that was skipped now makes a conflict.

## What it costs

Versions are not consecutive after a loss, and a peer that begins afresh does not begin at 1. Another node's word can cause a skip of ten million at most. A copy of 0.2.0 answers a skipped version with the facts of the last one before it.

Numbers can still be used again if nothing that is in reach remembers them: see [the witnesses](witnesses.md#what-cant-be-detected).
