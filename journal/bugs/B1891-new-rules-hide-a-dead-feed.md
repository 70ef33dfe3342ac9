# B1891: an install of rules makes a dead feed look alive

- Status: mended
- Promises: P148, P202
- Tests: caveats/new_rules_hide_a_dead_feed.py, RetentionTest

## How it showed

A reading of the manual's caveats found it at fae2f5a7. It needs plain use.

A member's feed stops, and it then installs rules, as `rules upgrade` does after each release. A form's `written_at` gives the time of that install. So for four days no audit, digest or `peerlog status` names the member. The control installs nothing, and passes.

## Cause

[The fix of B611](B611-dead-feed-does-not-show.md) took the time of the last write of any kind.

## Fix

`StoreState.lastLoadBy` passes over the versions at which the catalog has an install, as it did over skipped numbers, and the sweep keeps that write's time. A peer that has never loaded facts is dated by its first install, so it is still named.
`RetentionTest.newRulesDoNotMakeOldFactsLookFresh` and the case fail without that.

A sweep drops the installs before the oldest version's. That left [B1921](B1921-forget-after-two-installs-hides-a-dead-feed.md).

## Cost

No format changes. While the last write is an install, each site's first report of the peer costs one more lookup for each install in a row.
