# B8: two emptied disks serve as a new peer

Status: mended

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
