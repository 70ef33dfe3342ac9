# A load is one version

Store format 4 is commit d72dbd01.

## The problem

An upload was saved in chunks of 32,768 rows, each a visible version. A customer's audit passed on half a bill, during a load and after one was cut off ([B250](bugs/B250-half-a-load-passes-the-audit.md)).
Nothing could remove the lines that a new file had dropped, and a file that was sent again wrote every row again. The target is a sync of 20 million rows, of which 0.1% change, in 60 s on one core and 4 GiB, with audits going on.

An entry of the log has at most 24 MiB, and is applied in one atomic write. So there were three questions: how to find what changes, how to save a change of any size atomically, and what other writers do meanwhile.
The options that lost were reasoned about and not built, so they have no figures of their own.

## Finding what changes

| option | |
|---|---|
| Look each row up | One random read for each row, and it can't find the rows that the file lacks |
| A set of hashes in memory | 20 million rows need 160 MB at the least, and it grows with the file |
| The client compares with last night's file | Wrong as soon as anything else has written, and `curl` can't do it |
| **Sort the rows on disk, and merge them with the first index** | Chosen |

A sort key is the store's own encoding of a fact, with the row's section and line where the version would be. So the stored side is never decoded, the store's radix sort is reused, and a check can name the line of any row.
Pages of stored facts grow while they are used and shrink while they are skipped, so one loop serves a whole sync and a load of three rows into a large relation. These reads go past the caches.

The design page proposed a `source` column and one operation, "make the rows with this source equal to this file". That became `where`, on any columns.

## Saving it atomically

| option | |
|---|---|
| Many entries, of which only the last is shown | The version would jump by more than one, and every place that reads a log's end (catch-up, forks, backups) would have to know of versions that don't count |
| One RocksDB batch | Its memory grows with the change: over 2 GB for a first load of 20 million rows |
| Ingest sorted tables | Each fact carries its version, so the tables can be built only once that is fixed, and a replica must not read files that its partner made |
| Parts in the log, redone after a crash | Everything is written twice, backups hold it twice, and a store whose log is damaged could not be salvaged in mid-write |
| **Parts applied at once under the next version, and undone after a crash** | Chosen |

Readers already ignore versions above their own, so the parts need no second home. One record lists the indexes that they have reached. Undoing reads those indexes, and needs neither the log nor the upload. So a backup that is taken between
parts, a salvaged store and a store that lost its unsynced end are all the same case. Reconciliation did not change at all: until the entry is logged, nothing has happened.

Both copies apply the parts at the same time, since a part is not an entry and need not be synced before it is sent.

The price is that the log can't go on through such a write. A replica that has every part but dies before the entry is synced gets a whole checkpoint. That window is one round trip and two syncs.
A usual night fits in one ordinary entry, and has no such window.

## Other writers

Holding writes for the whole upload would shut out a revocation for as long as the client takes. Patching the difference with the writes that overtook it needs lookups in the sorted runs, and the checks would have to run again anyway.

So the comparison takes no lock, and the primary refuses a difference whose relations were written after its snapshot. The load then [repeats what read those](write-costs.md#a-sync-is-judged-once), while writes to them are held. Each refusal adds a relation to the hold, so it ends.

Writes do wait while parts are applied, since the parts already bear the next version. Giving parts a number that is mapped to a version afterwards would lift that, but would add a lookup to every read path. We left it.

An upload's turn was first taken at its start, as before. On a small node a member has one turn, so a revocation in a CSV file would have waited for that member's whole sync. A load now needs a turn only from its 10,000th row.

## Figures

[Storage](results/features.md#uploads) has the table, from 57d4052b: 34 to 48 s for a night of 20 million rows, against a target of 60 and a stretch of 20. An earlier run, at 3d506ae1, took 138 s for the first sync and 37 s for the one night that it reached.
Of a night's 34 s, 2 are the command's start, 18 are receiving and sorting, 8 comparing, 5.5 the checks and 0.4 saving. The primary's core is busy throughout, and the command uses 12 s of its own.
The slowest night spent 23 s comparing, and the primary's resident memory rose by 550 MiB. We did not find out why; a hash index may have been built meanwhile.
The tables grew by 2 MiB a night, of 772.

A load first yielded its virtual thread every 4 ms. On one core the scheduler often ran it again at once, so audits waited up to 2.5 s to be parsed. Parking for 50 µs instead brought their longest wait on a night of 2 million rows from 2.0 s to 0.1 s.
That [failed with two loads at once](bugs/B480-uploads-starve-other-requests.md), so each now has a platform thread.

A first sync of 20 million rows keeps other writes waiting for 98 s, and that is the design's weak point. With heaps of 192 MiB, on cores that other work shared, the sync succeeded but a waiting write got its 503. A way out that needs no change to the stamps: let other relations' writes take the versions in between, and record that readers
of the load's own indexes must treat those versions as the one before the parts. Snapshots, hash indexes, sweeps and transfers would all have to honour that record.

## Tests

`StagedLoadTest` checks random loads against a model at every version, and cuts them off between parts. The replication simulation has a mode in which a third of the writes have parts.
`storage/sync_is_all_or_nothing.py` kills nodes and cuts the power of their ext4 disks in the middle of a sync, under audits and small writes.
With the erasing taken out, that case and `StagedLoadTest` both fail. With the entry sent before the last part is confirmed, the simulation does.
