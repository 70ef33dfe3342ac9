# B8: two emptied disks serve as a new peer

- Status: mended
- Promises: P15, P41
- Tests: DamagedDisksTest, CopiesTest, RulesCommandTest

## How it showed

A maker's two nodes started with empty `data/` folders and served. The nightly `load` installed the rules again, and a complete audit passed a revoked part.

## Cause

Nothing outside `data/` said that the peer had had writes.

## Fix

Each node keeps `copies/PEER` in its own folder, and marks the peer as written before any version above 0 can be shown. Two empty copies stop in `conflict` if either has that mark, or if neither has served a peer that the directory says has moved.

The conformance suite begins such a peer afresh with a plain `PUT /rules`, so that request has to be the owner's decision. `load` and `import` do not send it to a copy that is not serving, and `peerlog rules install` needs `--afresh`. An owner's own job that sends rules over HTTP without looking at the state still begins afresh. If both nodes' own folders are put back from before the first write as well, nothing is left that knew.

## Test

`DamagedDisksTest.twoEmptiedDisksServeOnlyOnceTheOwnerGivesThemRules`, two tests of `CopiesTest` on real files, and `ForgettingSimulation`. They fail without the rule. The original case exits with 0, and the conformance groups `recovery` and `damage` pass.

## Cost

A few syncs in a peer's life. Two conformance checks now wait out their 30 s for `serving` before they send rules.

## Attempts to break it

A reviewer who did not write the fix emptied both disks of real nodes, also just after an upgrade from 534a749. Both copies stopped in `conflict`, four programs that are refused left them there, and `--afresh` began again. The original case passed.

`peerlog rules install` refused only the state `conflict`. So it sent its rules to a copy that was still meeting its partner, and they would begin the peer afresh if the meeting ended before they arrived. It now needs `serving`.
`RulesCommandTest` failed before that change. On real nodes the one attempt lost the race.

By reading, no other command of ours sends rules to a copy that is not serving, and the console reads the rules first. An owner's own job that calls `PUT /rules` or `PeerClient.installRules` still can.
No node can tell that request from the one with which the conformance suite begins afresh.
