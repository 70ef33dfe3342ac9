# B715: a revocation with a mistyped year is taken

- Status: open
- Promises: P160
- Tests: audits/revocation_with_a_wrong_year_is_taken.py
- Kind: false-pass
- Symptom: A revocation with a mistyped year is taken.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

The day is 2072-01-08, after the part's every certificate. It ends nothing, loads in silence, and the part passes. So does a new one dated before the only certificate's issue. Shown in 2 of 2 runs; the control passes.

## Cause

RevocationCheck.java:113 never looks at the day. Refuse or warn if a new revocation ends no certificate, while one holds.
