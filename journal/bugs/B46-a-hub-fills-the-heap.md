# B46: one query through a hub, or a supplier's rules, killed both nodes of a peer

- Status: mended
- Promises: P53, P54
- Tests: CallGraphTest

## How it showed
10,000 assemblies shared a kit of 10,000 parts, and a query of 20,000 rows ended its origin with `OutOfMemoryError`. A hostile query of 2 kB did the
same, and then failed over to the other copy.

## Cause
When a vertex of a `CallGraph` gained a fruitful child, one entry was queued for each of its seeds at once. No account paid for the queue, and nothing
could interrupt it. A new answer was likewise given to all of a vertex's seeds in one go.

## Fix
Nothing is queued for a pair any more. A vertex that has something to pass on waits once for its turn, and the turn can pause after any 64 seeds. Seeds
are kept and passed as words of a `SparseBitSet`, which pays for each word. Charging for the old queue would have been shorter, but the honest hub would
then have ended with `limit`.

## Test
`CallGraphTest`. Three of its tests failed without the fix: the wide hub ran out of memory, and the two about slices did all their work in one step. It
also compares 200 random graphs, built in the middle of turns, with plain reachability. The four cases pass. The honest hub is complete with its 20,000 rows
in 0.5 to 2.1 s at 512 MiB, the supplier's query is complete, and the two hostile ones end with `limit`.

## Cost
A vertex whose seeds are all more than 64 apart is charged 32 bytes for each, where it was 12. The time of ordinary traced calls was not measured.

## Attempts to break it

A reviewer who did not write the fix asked 240 queries of four real nodes, over 40 random graphs with loops, hubs and 63 to 3,000 seeds, and compared them with a plain model.
They were joins, negations, counts, maxima and a nested negation over the recursive call. All were complete and exact. Reading found no work in `CallGraph`
that is unpaid, or that is more than linear between pauses.
