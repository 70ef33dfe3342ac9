# One budget for the disk

## The problem

Writes, hash indexes, spills and kept tables each had a rule for free space, and merges had none. A merge frees its inputs only at its end.
So a store that was larger than the free space filled the disk when RocksDB rewrote it for its age ([B3266](bugs/B3266-month-old-store-fills-both-disks.md)), or a sweep did ([B3267](bugs/B3267-sweep-of-old-versions-fills-both-disks.md)). The copy stopped, was opened again, and began the same merge.

## The design

`DiskReserve` has all the rules, as the free space that each kind of work must leave: writes 32 MiB, merges and sweeps 64, uploads and rebuilds 128, hash indexes 256, spills and kept tables 1,024. Only the second is new.

- **A merge starts only if it fits.** `MergeRoom` gives all of a node's databases one `SstFileManager`, and tells it the spare room each second. RocksDB then weighs every merge, its own or ours, beside those that are running.
- **Nothing takes a running merge's room.** `RunningMerges` claims its inputs' size, less what it has written, and every other kind of work counts the claims.
- **A tight store does not stall.** RocksDB goes on choosing the merge that is refused, and would stop all writes at 48 runs. So from 24 runs that limit is lifted, and we merge the newest runs that fit.
- **A sweep stays owed** until it has been merged. The versions are refused on time.
- **The status and an alert say so** while the largest store could not be rewritten.

## What lost

None of these was built; the reasons come from RocksDB's documented behaviour and our code.

| option | why not |
|---|---|
| Turn off the monthly rewrite, and skip the sweep's merge | RocksDB's ordinary merge of twelve runs can take the whole store too, and fills the disk in the same way |
| The manager's limit, set to the real room | A flush that passes it stops the database. So the limit is far out of reach, and the manager's buffer for merges makes up the difference |
| No automatic merges while tight | Any disk that is over half full of one store is tight, and its loads would pile up runs |
| Rewrite the store a range at a time | It would free room on a tight disk. But each run spans all keys, and may be one file, so it takes another layout of levels |

## What it costs

A thread asks each store its size once a second. On a tight disk, expired versions keep their room until the operator adds more, lookups read more runs, and a write or an upload can get 503 while a merge runs.
A merge is weighed by its inputs, so one that would drop most of them is refused too. A small store is now rewritten after each sweep, since nothing else would ever drop its forgotten facts.
A claim is made up to a second after its merge starts. Another program can still fill the disk under a merge: the copy then stops once, and the merge does not start again.

## Under load

Two copies on disks of 1,200 MiB took uploads of 100,000 random facts, 20 MB each, until they were refused. With `store.retention = 90s` they took 48, and then 60 of 60 small writes. No copy stopped, and the status spoke from about half full.
With 10 s, so that sweeps and their merges ran beside the uploads, no copy stopped either.

At first each kind of work kept its whole reserve beyond the claims. A replica then refused an upload that would have fitted, and the peer took no writes for the 10 s of its merge. Now at most 64 MiB is kept beyond them. A replica that really has no room still holds up writes until its merge ends.

## Two years with a quick clock

Four nodes ran under `faketime` for 720 days, in steps of two, with `store.retention = 15s` and one restart. Each step replaced 1,500 facts, made a token, and asked a portfolio with it. No request failed, and every answer to a query of those facts was right.
Open files stayed at 139 to 162, and threads at 60 to 63. The written peer's nodes had at most 83 MiB of stores, of which the log may take 64. Only the list of tokens and the disclosure log grew, and both have limits. The status warned of the certificates at the end.
Only the wall clock was quick, so the daily chores, which go by the monotonic clock, did not run.

## Wrong guess

I took a sweep for free of room. Removing 20,000 facts of one key and sweeping them grew the tables from 798 to 1,407 kB before the merge. So a sweep does not start unless the merge fits, and asks again at each slice.
