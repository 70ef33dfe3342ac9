# B223: a removed peer that comes back on its own machines waits if one has a new key

- Status: open
- Promises: P38, P47, P93
- Tests: MovesTest, operator/return_with_a_new_key_waits.py
- Kind: operations
- Symptom: A removed peer that comes back on its own machines serves nothing if one of them has a new key, until its owner signs.
- Workaround: Change the key after the peer is back. Otherwise make sure that nothing runs with the old key, and sign the command that the copy's status prints.

## How it showed

A tester of the fix for [B217](B217-returning-peer-waits-for-an-old-key.md) found it on real nodes, with no fault. The peer answered 503 for as long as the tester waited. Nothing was lost. This breaks P38, P47, P93 of [the promises](../../acceptance/promises.md).

## Cause

A returning copy begins a new record, so both copies take the old key for a third machine, which can never answer.

## Fix

None. In one attempt, a machine whose own earlier key was removed with the peer said that key's farewell itself. That ended the wait, and was undone because it lost a write.
A tester gave a copy of the replica's folder a new key, and restored the primary from a backup. The copy answered for the original, which had the last write and was not signed off. The pair answered `complete` without that write, and gave its version out again.
Asking for the data too, as [B235](B235-copied-folder-passes-for-its-original.md) does, would leave that open to a copy with old data, as in [B236](B236-copied-machine-passes-for-its-original.md).

## Test

`HoldersTest.aMachineThatComesBackWithANewKeyAnswersForItsOldOne` and `operator/return_with_a_new_key_waits.py` are expected to fail.
`operator/copied_folder_answers_for_a_removed_key.py` shows the lost write with that attempt in place, and `HoldersTest.norDoesACopyOfItsFolder` holds that the primary waits. The case is listed under B235, so that CI requires it to pass.

## Cost

None.
A copy of a running node's folder can now answer for the original after a removal, as it can in any change of key.

## Attempts to break the fix that was undone

A tester who did not write the fix brought a removed peer back on real nodes with a new key at the primary, at both nodes, and at the replica beside an emptied primary. It served with every write, and dropped tokens stayed refused. With a new key and both disks emptied, `rules install --afresh` was refused twice, since the peer still waited for the old key.

The fix lost a write twice. The replica's folder was copied without its data to a new machine with a new key, the primary was restored from a backup, and the old replica was paused and not signed off. The pair answered `complete` without the last write, where it had waited before the fix. With no removal that write is lost in the same way, also before the fix, which is [B235](B235-copied-folder-passes-for-its-original.md).
