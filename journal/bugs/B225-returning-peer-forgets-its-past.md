# B225: a returning peer with an empty or restored store forgot its past

- Status: mended
- Promises: P4, P7, P38, P41, P43
- Tests: MovesTest, operator/returning_peer_serves_a_backup.py, operator/returning_peer_stays_in_conflict.py, operator/returning_peer_passes_for_new.py

## How it showed

A tester found three forms on real nodes. A removed peer came back on a machine that was rebuilt from a backup, and answered `complete` without a write that a running former copy had. Two emptied nodes passed for a new peer. And a copy that had once started without its volume stayed in `conflict` when that was back. This breaks P4, P7, P38, P41, P43 of [the promises](../../acceptance/promises.md).

## Cause

A returning copy begins a new record. If its store had no past it counted as a newcomer, though its record from before the removal said that it had served.

## Fix

Such a copy keeps the standing of its earlier record, and waits for the former copies as one with a store does (`Holders.inferred`).

## Test

`HoldersTest.twoEmptyDisksDoNotPassForANewPeerWhenItComesBack` and `aCopyThatComesBackWithNoPastStillAsksTheCopyThatItMissed` fail without the fix. The tester's cases are `operator/returning_peer_serves_a_backup.py`, `returning_peer_passes_for_new.py` and `returning_peer_stays_in_conflict.py`.

## Cost

A peer that comes back on its own nodes, after its folders were deleted on purpose, needs `rules install --afresh`. No format changes.

## Attempts to break it

A tester who did not write the fix brought a removed peer back on real nodes with both disks emptied, and with an emptied node beside a new one. Each stayed in `conflict` until it began afresh, and then took writes. With a backup restored at one of two emptied nodes it served. Two of the cases were run again, and the bug did not show.
The tester also took eight steps under writes and queries: moves, changes of key, a swap and two returns, two of them with a killed node. None of 1,280 complete answers lacked an acknowledged write, no version was given out twice, and no revoked token worked.
