# B3212: after a second restore, a write that was never saved gets `conflict`

- Status: open
- Promises: P317, P8
- Tests: files/second_restore_refuses_a_resent_write.py
- Kind: operations
- Symptom: After a second restore, a write that was never saved gets `conflict`.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: restore, and note the version. Rebuild both machines from the same backups, restore again, and send a write with that `if_version`.
- Cause: only the node's folder remembers the first skip (`SkipEpochs`). Fix: give a code of its own when the peer's last step is a skip, so that no writer takes it for its own write.
