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

## What is left

- Damage in the middle of a log looks like a torn end, so the copy goes back in time and does not stop. That is safe while the other disk is sound.
- Nothing reads cold tables in the background, so damage is found by a query, a merge or a checkpoint's receiver.
- A disk that acknowledges a sync and then loses it is an old disk. Two of those at once lose data.
