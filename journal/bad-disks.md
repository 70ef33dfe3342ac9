# Bad disks

## The problem

We promise that a full disk, a failed sync or corrupt data stops the copy with a clear message, and never yields a wrong answer or
acknowledgement. That rested on unit tests, one of which flipped a bit in one table. No real process had met a bad disk.

## How to fail a disk without root

| way | gives | |
|---|---|---|
| a device-mapper target, or a small tmpfs | the real thing | needs root, so most people could not run it |
| `prlimit --fsize` on a running node | the kernel's own refusal, and partly written records | no failed sync, and not the error of a full disk |
| a preloaded library, switched by a file | `ENOSPC` and `EIO` at a chosen moment, in Java's files and RocksDB's alike | needs a C compiler; loses no pages |
| flipping bits while the node is down | damage | |

`BadDiskIT` uses the last three. After a disk has failed, it wipes the *other* copy, so all that was acknowledged must come from the one
that failed. It found nothing.

## What the systematic test found

`CrashTest` takes a store with two tables, a synced log and a commit log, and for each file in turn deletes it, cuts it short at 40
places and flips a bit at 40. The store must then refuse, or hold exactly the facts of the version that it claims.

It failed at once, on the `MANIFEST`, and **that was a wrong answer waiting to happen.** RocksDB takes a manifest that ends early for one
that a crash tore. It forgets the newest table, whose log it deleted long ago, and replays the next log on top. Our version number is in
that log. So the copy opened at the right version with some facts missing, matched its partner at their meeting, and would have served.
No checksum fails, because every byte that is read is good.

Since 1f2a9da each of RocksDB's logs describes the one before (`track_and_verify_wals`), and recovery stops at a gap. The copy is then
merely old, and catches up. The same setting covers a hole that the commit log would have made likely: now that most writes are not synced
in RocksDB, power loss can keep a later log and lose the end of an earlier one. RocksDB calls the setting experimental. A false alarm would
lose writes at one copy, so `CrashTest` also crashes a store 30 times running, in mid-flush, and demands everything back.

That was not all of it. When the test also damaged a store that had been *restarted*, it failed again: the first log after a start describes
none before it, and the table that the start made could still be forgotten. So `ManifestSeal` records the manifest's length and checksum once the
database is open, and the next start refuses a manifest that no longer begins so. Forcing a new log at each start would also do, at the
price of a flush and one more run for every copy.

**Wrong guess.** The test of the hole between two logs passed before the fix. Its facts shared a bucket, and the sampled rewrite of a bucket had
carried the lost facts into the later log. Each fact now has a bucket of its own.

## Rebuilding with no operator

The tests above damaged a disk only during the copies' first epoch, and the simulation only ever rolled a whole disk back. Both missed this: write, restart the replica,
kill the primary, and flip a bit of the last write. The log then ends before `adopted`, the version at which the epoch began, which is kept in another file. The primary
wanted the replica to show a version *beyond* `adopted` as proof that its own disk was old. The replica had none, was accused of tampering, and the runbook said to discard it.

The simulation now cuts entries off a log and keeps the metadata, loses the metadata and keeps the log, and sets a whole store aside. With the first of these alone it
failed on the old code within a second: "the only primary there has been disowns the replica's entries" (seed 250).

| option | |
|---|---|
| Keep `adopted` in RocksDB's log, so that both go back together | Ends the accusation, but throws away the only evidence that writes were lost. |
| Lower `adopted` to the log's end at a start | The same. |
| **Take `adopted` beyond the log's end as proof of damage** | Chosen. The primary needs no proof from the replica then. If neither log reaches that version, both stop in `conflict`, where they used to serve without those writes. |

A store that fails a checksum used to stop until an operator moved it away. The obvious automation, to delete it and start empty, is dangerous: two corrupt copies, or one beside an empty
disk, would look like a new peer and answer `complete` with no rows. So the database is moved to `damaged/` and kept, and the file `lost` first records a version that it had reached.
That raises `adopted`, so the one rule above covers this case too, and no message changed. The price is that a corrupt store can't show that it was empty. If its partner has restarted and has no writes, an operator must confirm that.

**Wrong guess.** We expected that the primary's disk could still do anything and need no operator. Seed 915 brought back an old disk that had a stranded write *and* no metadata. Nothing can then
show that the write was never read, just as with a restored backup, so `conflict` is right. The simulation allows an operator in that case, and where no write was ever seen.

Three smaller files could each stop a copy or a whole node. Damaged `metadata` is now ignored, as if the copy had been restored from a backup. `FORMAT` holds its line twice,
since one flipped bit turns format 2 into format 3. Files of tokens had no checksum, so a flipped bit could silently change an expiry; now a damaged one counts as missing.

Queries read mostly from hash index files, so a damaged table could have stayed hidden until it was the only one left. `TableCheck` verifies the tables after each start and once a day.

## What is left

- Damage in the middle of a log is [now found](bugs/B2-zeroed-page-left-a-hole.md). Damage to its last write looks like a torn end, so the copy goes back in time and does not stop. That is safe while the other disk is sound. If both logs lose writes of the
  current epoch, nothing shows it.
- A disk that acknowledges a sync and then loses it is an old disk. Two of those at once lose data.
- A primary that knows that it is damaged believes its replica's log, as an empty one does.
