# B3212: after a second restore, a write that was never saved gets `conflict`

- Status: mended
- Promises: P317, P8
- Tests: files/second_restore_refuses_a_resent_write.py, SimulationTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78.
Restore, and note the version. Rebuild both machines from the same backups, restore again, and send a write with that `if_version`. It gets `conflict`, which tells a peer's only writer that its first attempt was saved.

## Cause

One code served for "a write has followed that version" and for "this history never had it".

## Fix

The refusal is 409 `version_gone` if the version was skipped, or if the peer's last step is a skip and no write follows that version (`SkipEpochs.isCutOff`). It costs nothing.
`RestoresSimulation` now holds that a plain conflict comes only if a write has followed the named state.
