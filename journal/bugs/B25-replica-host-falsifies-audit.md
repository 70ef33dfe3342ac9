# B25: the replica's host falsifies an audit that is asked at the primary

- Status: mended
- Promises: P15, P86
- Tests: BusyOriginTest, NodeFolderTest, BusyCopyIT

## How it showed

The host made the primary busy with ordinary calls. It was then passed the primary's audits, and made up complete answers to them.

## Cause

A busy copy [passed auditors' queries to the other copy](../sharing-an-origin.md), and believed the rows that came back.

## Fix

The mechanism is gone, with its two frames, the setting `query.delegate`, and the metrics `peerlog_query_delegated_total` and `peerlog_query_partner_answers_total`.
A node whose `node.conf` still has the setting does not start, and says which line to delete and why.

The host had a second way into such an audit, which is the fourth in [B24](B24-supplier-forges-a-makers-pass.md).

## Test

`BusyOriginTest` holds that a busy primary sends its replica nothing. On the old engine it sent two frames. `NodeFolderTest` has the message.
`security/replica_host_falsifies_audit_at_primary.py` passes unchanged.

`DelegationTest` went with the mechanism. `BusyCopyIT` has the load and the faults of `DelegationIT`, and `tools/simulate --busy` has those of `--delegation`.
`tools/faults delegation` has lost only its demand that partners complete queries.

## Cost

**An overloaded one-core origin answers about 30% fewer audits.** These are `LoadTest`'s runs on 40 nodes and a lossy network, and each cell gives seeds 111 and 112.

| at a one-core origin | at 534a749 | now |
|---|---|---|
| asked 25 audits a second: admitted, of 500 | 308, 343 | 205, 253 |
| of those, missed | 0, 0 | 0, 0 |
| their p99, s | 4.49, 4.73 | 5.63, 6.89 |
| beside large audits: admitted, of 54 | 54, 54 | 54, 52 |
| their p99, s | 3.12, 3.55 | 4.91, 3.78 |

**Six of `LoadTest`'s runs now miss their bounds.** They keep their bounds and seeds. With delegation turned off, 534a749 fails the same six with the same figures, so they are the price of this fix alone.

| test | seed | what it misses |
|---|---|---|
| `nothingIsRefusedFromColdOnALossyNetwork` | 111 | 4 of 500 are refused |
| `nothingIsRefusedSoonAfterEveryNodeHasRestarted` | 111 | some are still refused 15 s after the restart |
| `nothingIsRefusedBesideALargeAuditAtAnOriginWithOneCore` | 112 | 2 of 54 are refused |
| `andNothingIsRefusedAtOtherOrigins` | 111 | 3 of 986 are refused |
| `aBurstThatFitsIsServed`, on 12 nodes at 300 a second | 115 | 286 of 2,000 are refused |
| `aBurstThatCannotFitGetsEveryReplyWithinASecondOfTheDeadline` | 117 | an audit has no reply a second after its deadline |

One that used to fail now passes: in `evenOnASeedThatWasNotUsedInTuning`, a flood no longer gets a second origin. We did not measure real processes again; [the earlier figures](../sharing-an-origin.md#on-real-processes) have both sides.

**Wire:** two frames are gone.

## Attempts to break it

A reviewer who did not write the fix reran the original case, which passed. The replica's host then reported an old version of the origin's own peer, to have a retry pin it. The primary's own version always comes first, and was kept;
`LyingMemberTest.theHostOfTheOriginsReplicaCannotHaveThePrimaryReadAtAnOldVersion` holds that. By reading, that host can still make a query incomplete, as any member that it reaches can.

The reviewer also checked the changed tests. `tools/faults delegation` has lost only its demand that partners complete queries. `BusyCopyIT` has the load, the 1.5 s pause and the kill of `DelegationIT`; it pauses once, where that paused until a query was taken back.
The deleted tests and planted bugs were all of the removed mechanism. The six runs of `LoadTest` had their bounds and seeds, but the mark also excused each one's other seed, which still passes. Those seeds now run unmarked.
