# A version's number is never used again

`replication.SkippedVersions` and `copy.VersionClock` have the rule.

## The problem

After writes were given up, the next write took the first of their numbers. So `as_of` gave a second complete answer for one version (B604).

## The rule

A peer that may have lost writes goes on at the milliseconds since 1970, times 100. No peer keeps up 100,000 writes a second, so every earlier history is below that, and nothing need be remembered.

It does so when it begins afresh, and when a node knows of a higher number than its log has. If no copy is serving, it also does so after any restore, and any `--go-on-from`.
If the clock is behind the log, it skips a random 2^32 to 2^40 instead.

## The options

| option | outcome |
|---|---|
| Skip past the highest number in any note, with an empty entry for each | Built first. A note can be as old as the backup (B1171, B1172). |
| The same, and a million more where a note is missing, is from a witness, or is a copy | Built next. Each test of a note left a hole (B1470, B1471, B1472), and the same backups gave the same number (B1570). |
| An entry that jumps | Not built. It needs a new disk format and wire version, so the fault would stay until every operator had confirmed them. |
| Skip with the first write | Not built. A replica of 0.2.0 could not follow it. |
| A random jump alone | Not built. A later history could be below an earlier one, and notes are compared by number. |
| **Jump to the clock in the primary's store, with no entry** | Chosen. That empties the log, as a large write does, so the replica gets a checkpoint. Every release takes one of any version. |

The numbers that were passed are marked by the last bits of their epoch, since every release has made only odd epochs for writes. They also get rules that no release can read, so 0.2.0 says `version_gone` too (B1358).

## What was wrong at first

- A skip counted as a write, so it would have made an operator's first choice between two histories final. It now leaves the choice open.
- Every skip counted as giving writes up, also that of a restore, which [silenced a late witness](bugs/B1840-restore-silences-a-late-witness.md).
- A skip trimmed the log under a catch-up that had begun. The copies now meet again after it.
- An old disk with a write that had been given up was overwritten as "left behind". A number that was skipped now makes a conflict.
- The end of a skip counted as a write in notes, in logs and for `if_version`. [A skip is no write](skips-are-no-writes.md) has the fix.

## What it costs

After a restore, even one that lost nothing, versions have 15 digits. Each replica is sent the store once more before it serves. Each run of facts that is written afterwards has a stamp of 7 bytes, before compression, in place of 1 or 2.

Two machines that go back to snapshots, with no restore, [can't know it](bugs/B1571-two-snapshots-use-numbers-again.md).
