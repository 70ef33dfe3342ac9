# B149: a verdict that the origin cuts short loses its versions, and the peers that are down

- Status: mended
- Promises: P31
- Tests: AnswerStreamTest

## How it showed

In the run of `FaultsIT` that showed [B148](B148-replaced-rules-are-overcharged.md), a query had sent two rows and then ended for want of memory. Its verdict had no versions, so the checker could not find those rows true.

## Cause

Once an answer had begun, `AnswerStream` put a verdict of its own in place of the engine's, and dropped all that the engine's had said.

## Fix

It adds its own entry to the engine's verdict. A client whose token has been revoked is told no more than before.
If the answer was cut short before the engine had given any verdict, there were still no versions: see [B500](B500-rows-without-their-versions.md).

## Test

`AnswerStreamTest.thatVerdictKeepsTheVersionsOfItsRowsAndThePeersThatAreDown` failed without the fix.

## Cost

None.

## Attempts to break it

A tester who did not write the fix had five clients on real nodes read nothing of a 40 MB answer until 3 s after its deadline, with one peer dead. One got 429. The other four got a verdict with the versions, the dead peer as `unreachable`, and the origin as `deadline`.
