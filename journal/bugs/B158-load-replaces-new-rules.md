# B158: `load` replaced rules that had just been installed at a new peer

- Status: mended
- Promises: P1
- Tests: LoadRoutesTest, RoutesTest, RocksStoreTest

## How it showed

A tester of the clients found it on real nodes. `peerlog rules install` and `peerlog load` ran at about the same time at a new peer, and both exited with 0. The owner's rules were then gone, and the standard ones stood in their place. With no fault that happened in 1 of 12 starts. This breaks P1 of [the promises](../../acceptance/promises.md).

## Cause

`NewPeer` saw version 0, and then sent the standard rules with no condition. `import` did the same.

## Fix

`PUT /rules` takes `?if_version=`, and both commands send it. If the peer has been given other rules meanwhile, they save nothing and fail. A redirect keeps the condition, and rules with a condition never begin an emptied peer afresh.

## Test

The primary now installs those rules itself, and `LoadRoutesTest` holds it to the same condition. `RoutesTest.theConditionOnRulesIsNeverLost` and `RocksStoreTest.rulesMayHaveAConditionToo` hold the node's part.

## Cost

**API:** one new parameter. Any other parameter of `PUT /rules` now gets 400.

## Attempts to break it

A tester who did not write the fix reran the first case, and no rules were lost. On two real nodes, six clients then wrote rules and facts with conditions for 70 s, through six kills. Each of the 724 acknowledged writes got the version after the one that it named, and 200 that were picked at random were read back at their versions.
Malformed conditions got 400, and a stale one got 409 after a redirect. Three `load` commands at once all succeeded at each of six new peers, with one version of rules.
