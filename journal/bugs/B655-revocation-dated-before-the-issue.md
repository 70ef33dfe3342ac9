# B655: a revocation with a placeholder for its day ends nothing, and is taken

- Status: open
- Promises: P160
- Tests: files/revocation_dated_before_the_issue.py
- Kind: false-pass
- Symptom: A revocation with a placeholder for its day ends nothing, and is taken.

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

LEAF's only certificate was issued in 2024. A new revocation has the day `1900-01-01 00:00:00`. There is no warning, and LEAF passes. Shown in 3 of 3 runs; the control passes.

## Cause

RevocationCheck.java:113 compares only standards. Validity knows such placeholders, but only for a line's end. Refuse them here too, and at least warn of a new revocation that is older than all the part's certificates.
