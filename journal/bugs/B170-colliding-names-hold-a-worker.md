# B170: one client's colliding names held a worker for most of a minute

- Status: mended
- Promises: P54
- Tests: CollidingNamesTest

## How it showed

A reviewer ran `AbuseIT` with everything on two cores. Honest audits hung for 30 s, and then ended with `deadline` or 429. Its workload failed in the same way twice in two more runs.
This breaks P54 of [the promises](../../acceptance/promises.md).

## Cause

Thread dumps showed one worker in `MissingPeers.add` throughout. The attack `versions` had sent 51 queries, each with about 20,000 unknown peers in `as_of`, whose names have one hash code.
The origin lists each as missing since [B21](B21-as-of-dropped-for-a-newcomer.md), and keeps every name since [B97](B97-missing-is-cut-short.md). The list is a hash set of records. Java's hash tables bear collisions only if
their keys are comparable, and these were not, so each name was compared with all the others.

A site's `Outbox` keeps the same records, for peers that a query's calls name. An `Asker` is such a key too, and a member chooses the names of its tokens.

## Fix

`Missing`, `Missing.Cause`, `Message.Failure` and `Asker` are comparable, as [the rule for such tables](../../server/src/main/java/org/peerlog/datalog/engine/package-info.java) asks.

## Test

`CollidingNamesTest` gives 8,192 such names to `as_of`, to an outbox, and to a queue of askers. They took 14, 11 and 6 s without the fix, and each takes under 0.3 s with it.
The workload of `AbuseIT` then had no fault in two runs on two cores, and its slowest audits took 1.2 and 2.4 s.

## Cost

None was seen.

## Another wait, which remains

With all of `tools/abuse`'s kinds on two cores, some audits took 9 to 13 s, and were complete. That is not this bug, but [B194](B194-flood-delays-new-connections.md). The attack `stranger-files` had opened thousands of connections, and up to 2,900
waited in the kernel's queue, which took nine seconds to empty, since the node was cold and had little of a core. That queue is served in order, so a client's new connection waits behind them. One of the attackers' queries so ended 2.4 s after its deadline.
With that attack alone on two cores, the slowest audit took 0.6 s.

## Attempts to break it

A tester who did not write the fix sent 20,000 colliding names to a real node, three times in `as_of` and three times as the peers of a rule's calls. Each verdict named them all within 1.6 s, and the queries beside them were complete within 0.8 s. Colliding names of tokens were not tried.
