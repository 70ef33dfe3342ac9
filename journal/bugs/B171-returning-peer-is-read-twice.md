# B171: a peer that left and came back in mid-query was read at two versions

- Status: mended
- Promises: P12, P13
- Tests: BlameTest

## How it showed

A tester of the fix for [B98](B98-changed-peer-is-misreported.md) found it on real nodes. While a query waited for another peer, one that had answered was removed, admitted again, and written to.
The answer was complete, with a row of each version, and gave only the later version. This breaks P12, P13 of [the promises](../../acceptance/promises.md).

## Cause

A peer that comes back has a new number, and versions are pinned by number.

## Fix

The origin notes the name of each peer that gives a version. If a second number has the same name, the query ends with `version_gone` before it takes that report's rows.
The origin takes no report about a number that its own directory lacked when the attempt began. It starts again every 200 ms until the directory has come, and after five such waits it also avoids the node that reported it.

## Test

`BlameTest.aPeerThatIsRemovedAndAdmittedAgainIsNotReadTwice` got a complete answer without the fix.

## Cost

Such a query has to be asked again. One that reaches a peer which has only just joined waits until its origin has heard of that peer.

## Attempts to break it

A tester who did not write the fix reran the first case, which gave `version_gone` both times. Then the origin's node was paused for about three seconds while the peer left and came back, and the query reached that peer by way of another.
The answer was complete, with a row of each version and a version for a number such as `#6`, in five of five trials. With `as_of` for that peer, it was complete with the later version's row, in three of three. Both were right without the removal.
With no pause, `as_of` was honoured in three of three trials.
The wait for the directory came after that. `BlameTest.norDoesItEscapeItsPinAtAnOriginThatHasYetToHearOfThat` failed without it.

A tester who did not write the last two repairs reran both cases with a paused origin. All five trials of the first gave `version_gone`, and all three with `as_of` gave the pinned version's row.
Three members then joined under load, two of them while the origin was paused. All 2,984 answers were complete, with the right rows and a name for each version.
