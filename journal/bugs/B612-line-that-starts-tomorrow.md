# B612: a bill's dates are not stored, so `expiring` misses a line that starts tomorrow

- Status: open
- Promises: P74, P147, P166
- Tests: caveats/line_that_starts_tomorrow.py
- Kind: false-pass
- Symptom: A bill's dates are not stored, so `expiring` misses a line that starts tomorrow.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A line with an uncertified part is valid from tomorrow. `expiring DOOR 30`, and an audit with tomorrow as `today`, are complete with no finding. So is the real audit after one missed sync. Shown in 3 of 3 runs; the control passes. Admitted: loading.

## Cause

Validity.java filters at load time. Fix: store the dates beside `bom`, as units are. Partial: store the first day on which a bill changes, and make later days a finding.
