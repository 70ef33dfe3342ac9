# B223: a removed peer that came back on its own machines waited if one had a new key

Status: mended

## How it showed

A tester of the fix for [B217](B217-returning-peer-waits-for-an-old-key.md) found it on real nodes, with no fault. The peer answered 503 for as long as the tester waited. Nothing was lost. This breaks P38, P47, P93 of [the promises](../../docs/promise-list.md).

## Cause

A returning copy begins a new record, so both copies took the old key for a third machine, which could never answer.

## Fix

A machine whose own earlier key was removed with the peer keeps that as its first key, and says that key's farewell itself (`Holders.ownRemovedKey`). It brings that key's log to the meeting. Such a key's farewell was believed already.

## Test

`HoldersTest.aMachineThatComesBackWithANewKeyAnswersForItsOldOne` fails without the fix, and holds that another machine can't answer. `operator/return_with_a_new_key_waits.py` is the tester's case.

## Cost

A copy of a running node's folder can now answer for the original after a removal, as it can in any change of key.

## Attempts to break it

A tester who did not write the fix brought a removed peer back on real nodes with a new key at the primary, at both nodes, and at the replica beside an emptied primary. It served with every write, and dropped tokens stayed refused. With a new key and both disks emptied, `rules install --afresh` was refused twice, since the peer still waited for the old key.

The fix lost a write twice. The replica's folder was copied without its data to a new machine with a new key, the primary was restored from a backup, and the old replica was paused and not signed off. The pair answered `complete` without the last write, where it had waited before the fix. With no removal that write is lost in the same way, also before the fix.
