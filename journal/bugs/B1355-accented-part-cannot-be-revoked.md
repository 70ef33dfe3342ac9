# B1355: a part that 0.2.0 stored with a combining accent can't be revoked

- Status: mended
- Promises: P136, P45
- Tests: operations/accented_part_of_0_2_0_cannot_be_revoked.py

## How it showed

An independent test of the operator's tools found it at cc548139.

0.2.0 stores a part as `U` and a combining diaeresis. After the upgrade, a revocation with the same bytes gets `if it is "DÜSE", write that`, which no spelling can follow. With `skip_check=revocations` it gets 200, and the audit passes.

## Cause

Each added row is put in NFC, though the stored rows that it is about are not.

## Fix

`DecomposedParts` gives a revocation each spelling, composed or decomposed, by which its part is stored after the write. It sorts the uploaded revocations once more. Other new rows stay in NFC, and a `sync` of all files converts the stored ones. A name that mixes the two forms is not matched, and its revocation is refused until then.
