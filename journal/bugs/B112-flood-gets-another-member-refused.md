# B112: one token's flood gets another member refused

Status: open

## How it showed

22% to 57% of the other member's queries were refused, in about two floods of five. The fuzzer got 10 of 18,000 refused, and some of its own replies were up to 4 s late. This breaks P35, P54 of [the promises](../../docs/promise-list.md).

## Cause

By reading, `Pace` nearly always finds that a query with a deadline of 1 s can't fit, so the whole node is called overloaded. It then refuses by one count of running queries, which the flood fills.

## Fix

None has been made. The next thing to try: bound what each token has admitted.

## Test

`acceptance/cases/run.py B112` runs `overload/flood_of_another_token.py`, which CI expects to fail. It depends on chance, so it tries up to seven floods.

`AbuseIT` shows it too, by chance: 2 of 11 runs had an audit of the well-behaved client refused. That made CI fail now and then, so the refusals have a test of their own, `costlyRequestsGetNoOtherClientRefused`, which is an expected failure. The run's seed, timing and workload are unchanged. More than nine refusals, or any other fault, still fail the build, and `tools/abuse` still exits with 1 on the first refusal. When this bug is mended, that test must assert that there is no refusal.

The quickest way to see it is `tools/abuse --seconds 3 --alone 2 --only member-sites,recursion,query-text,download,aggregate,bindings FOLDER`. The refusal comes early in a member's flood of sites. In runs of 3 to 50 seconds, on 8 cores each, it came in 3 of 18 at 534a749 and in 9 of 18 at f90c84c. So the fixes between them may have made it more frequent. Which rule refuses the audit has not been traced.
