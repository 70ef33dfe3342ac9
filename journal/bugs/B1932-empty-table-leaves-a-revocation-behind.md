# B1932: the table of parts leaves a revocation behind, if it is empty or no bill changes

- Status: open
- Promises: P136, P160, P168
- Tests: audits/empty_table_leaves_a_revocation_behind.py
- Kind: false-pass
- Symptom: A revoked part passes after a `sync` without the revocations, if the table of parts has lost its last line, or renumbers a part that is in no bill.
- Workaround: Sync the revocations in every command that uses the table.

## How it showed

An independent test of the mends to the feeds found it at 45a67bf4. It is what B1822 leaves. In one case the table has only its header, so A-77 becomes 500130 again. In the other, a member that makes only raw parts gains `500130,self,A-77`, and syncs `part` and `raw`.

## Cause

`SheetReader` tells the node of a table only if that has a row, and only with bills. `LeftBehindRevocationCheck` returns at once unless `bom` changes.
