# B171: a peer that left and came back in mid-query was read at two versions

Status: mended

## How it showed

A tester of the fix for [B98](B98-changed-peer-is-misreported.md) found it on real nodes. While a query waited for another peer, one that had answered was removed, admitted again, and written to.
The answer was complete, with a row of each version, and gave only the later version. This breaks P12, P13 of [the promises](../../docs/promise-list.md).

## Cause

A peer that comes back has a new number, and versions are pinned by number.

## Fix

The origin notes the name of each peer that gives a version. If a second number has the same name, the query ends with `version_gone` before it takes that report's rows.
An origin whose own directory has heard of neither the removal nor the return can't know the new number's name. Its verdict then has that number, as `#9`, beside the old name. That was not tried.

## Test

`BlameTest.aPeerThatIsRemovedAndAdmittedAgainIsNotReadTwice` got a complete answer without the fix.

## Cost

Such a query has to be asked again.
