# B474: a version that was only checked for a learnt path is lost in a crash

- Status: open
- Promises: P14
- Tests: SimulationTest
- Kind: operations
- Symptom: If a node checks a learnt loop for a query and then crashes, and its peer is written before the query calls it, the answer uses the newer version. The answer is exact at the versions that it names.
- Workaround: None is needed to repeat or verify the answer. Give `as_of` to fix a version in advance.

## How it showed

In `tools/simulate --paths` with seed 701103, one of 18,900. See [the wide area](../wide-area.md).

## Why it counts as a bug

A check reads the peer's facts for this query, and is entered in its disclosure log. So the peer has received the query, and P14 promises that version.
A client can't tell the difference: the answer has every write that was acknowledged before it was asked for, and none that was sent after it ended.

## Cause

The origin ignores the loss of a node that it has only checked, so it does not ask the other copy to hold the version.
