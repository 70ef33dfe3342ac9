# B634: a program well under 1 MiB is refused

- Status: open
- Promises: P67
- Tests: caveats/program_under_a_mebibyte_is_refused.py
- Kind: operations
- Symptom: A program well under 1 MiB is refused.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A program of 30,000 constant facts, 428 KiB, gets 413. I5 allows 1 MiB. Shown in 3 of 3 runs; the control passes. Admitted: language.

## Cause

A parsed program may take 8 MiB, or about 120,000 tokens. Fix: size that bound for the densest 1 MiB, or keep constant facts packed.
