# B1323: a certificate counts before its day of issue, if that column has a longer name

- Status: open
- Promises: P136, P155, P157
- Tests: writes/day_of_issue_under_another_name.py
- Kind: false-pass
- Symptom: A certificate whose `Certificate Issue Date` or `Valid since` is still to come is loaded as always valid.

## How it showed

An independent test of the clients found it at cc548139. A later day under `Certificate Issue Date`, `issued_at`, `Valid since`, `not_before`, `Begin date` or `From` is ignored, and the part passes today. Under `Issue Date` it is refused.

## Cause

`Validity` watches only a few whole names, since it refuses any field there that is no day.
