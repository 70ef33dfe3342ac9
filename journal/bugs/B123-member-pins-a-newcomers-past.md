# B123: any member has a newcomer read at an old version

- Status: mended
- Promises: P14, P86
- Tests: LyingMemberTest, FirstVersionTest

## How it showed

A reviewer who did not write the fix for [B24](B24-supplier-forges-a-makers-pass.md) looked for other lies. A query reached a newcomer through a third member, before the origin's directory listed it.
Another member reported that the query had read version 1 of that peer. The answer was complete at version 1, although both of the newcomer's nodes were honest and had version 2.

## Cause

The origin can't tell which nodes host a peer that it does not know, so it takes a report about one from any node. The newcomer's own report then disagreed, and the next attempt pinned the version that had come first.

## Fix

`ResultCollector` remembers which node gave each version, and pins it only once the directory shows that this node, or another that gave the same version, hosts the peer.
A report of any other version still ends the attempt. So the lie now makes the answer incomplete.

## Test

`LyingMemberTest.itCannotHaveANewcomerReadAtAnOldVersion` got a complete answer at the old version without the fix.
`FirstVersionTest.aNewcomersOtherCopyTakesOverAtItsVersionOnceTheOriginKnowsIt` holds that an honest newcomer's version is still kept.

## Cost

If a query fails over between a newcomer's copies after a write, it completes only once the origin has the new directory.

## Attempts to break it

A reviewer who did not write the fix sent the false report from three different nodes, and then gave the origin the new directory in the middle of the query. No answer was complete.
The incomplete verdict still gives the false version for the newcomer, and blames the origin's own peer for the deadline.
