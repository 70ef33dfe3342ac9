# B1355: a part that 0.2.0 stored with a combining accent can't be revoked

- Status: open
- Promises: P136, P45
- Tests: operations/accented_part_of_0_2_0_cannot_be_revoked.py
- Kind: false-pass
- Symptom: If `POST /facts` of 0.2.0 stored a part's name with a combining accent, its revocation is refused. With the `skip_check` that the refusal offers, it is saved and the part still passes.

## How it showed

An independent test of the operator's tools found it at cc548139.

0.2.0 stores a part as `U` and a combining diaeresis. After the upgrade, a revocation with the same bytes gets `if it is "DÜSE", write that`, which no spelling can follow. With `skip_check=revocations` it gets 200, and the audit passes.

## Cause

Each added row is put in NFC, though the stored rows that it is about are not.
