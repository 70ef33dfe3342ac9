# B474: a version that was only checked for a learnt path is lost in a crash

- Status: mended
- Promises: P14
- Tests: CheckedVersionTest, SimulationTest

## How it showed

In `tools/simulate --paths` with seed 701103, one of 18,900. See [the wide area](../wide-area.md).

## Why it counts as a bug

A check reads the peer's facts for this query, and is entered in its disclosure log. So the peer has received the query, and P14 promises that version.
A client can't tell the difference: the answer has every write that was acknowledged before it was asked for, and none that was sent after it ended.

## Cause

An attempt outlives a node that it has only checked, and a version was doubted only after an attempt had been given up.
The origin did ask the other copy to hold the version when it saw the loss. In this seed it saw none before the write.

## Fix

The surviving copy holds the version, or the origin has it from the check's report. If neither does, and the peer has been written and is then called, the verdict is incomplete and names it, as it now does in this seed.
See [the journal of first versions](../first-versions.md#checks-of-paths).

## Test

Ten of the sixteen cases of `CheckedVersionTest` failed before the fix. Eight were complete at the later version, and two were incomplete though the origin had been told the first.
