# B3223: a power cut and a lost replica's folder can hide lost writes

- Status: open
- Promises: P1
- Tests: none
- Kind: loss
- Symptom: A power cut and a lost replica's folder can hide lost writes.

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause and the suggested fix come from reading the code. It has no case yet.

- Fault: After a power cut, if the replica's whole folder is lost and the primary's data disk goes back under half a minute, the peer serves without acknowledged writes, and says nothing.
- Admitted in: limits.md; journal/two-bad-disks.md.
- Cause, and a fix: The primary's note in `reached/` is not synced. Sync it off the links' thread, once for each batch. Small.
