# B3720: a large audit's rows are let go after a long queue, and it then ends late

- Status: mended
- Promises: P49
- Tests: LoadTest

## How it showed

In the load simulation, once [ends that soon lapse](../holding-calls.md) were no longer sent. In a burst at 400 nodes, on seed 52008, one large audit ended with `deadline` after 11.1 s of its 10. Before, it had got 429 at its deadline. It was not tried on real nodes.

## Cause

An audit's rows are let go once one node has spent a third of the time on it, and queues have taken under a fifth. This one had queued for 1,158 ms, and that became a fifth of its age 4 ms before a tick. The next tick saw load, but it could no longer be refused.
Our first guess, that it had long run under load, was wrong: its origin had seen none until then.

## Fix

An audit that has queued for a tenth of the time that it allows no longer counts as hardly delayed. Its rows wait for its verdict or its deadline, which is the cost.
`ofABurstThatCannotFitTheConsortiumFewAreAdmittedInVainAndNoneEndsWithDeadline` failed without that. [Other seeds](B3721-burst-leaves-a-few-audits-late.md) still have a late audit.
