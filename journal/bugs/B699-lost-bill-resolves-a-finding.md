# B699: an emptied bill under a waiver "resolves" a revoked part, and all passes

- Status: open
- Promises: P112, P137
- Tests: audits/lost_bill_resolves_a_finding.py
- Kind: false-pass
- Symptom: An emptied bill under a waiver "resolves" a revoked part, and all passes.

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

SPRING's expiry is waived, and WIRE inside it is revoked. Rivet Co's bom.csv is empty one night. The digest says "1 resolved … 0 findings", and `audit --all` exits with 0. Nothing mentions the missing bill. Shown in 3 of 3 runs; the control passes.

## Cause

Judgement.java:320 gives only the first reason, and line 232 waives it. The manual lets a waiver accept whatever is found, but this is never shown. Put unknown contents in the status or note, and resolve nothing below them.
