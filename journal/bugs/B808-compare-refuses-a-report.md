# B808: Compare calls a sound report damaged

- Status: open
- Promises: P215
- Tests: clients/compare_refuses_a_report.py
- Kind: operations
- Symptom: Compare calls a sound report damaged.

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Choose a page from `peerlog report` in Compare. It says "It is not an audit record, or it is damaged". `peerlog diff` takes the same file. Shown in 3 of 3 runs; the control passes.

## Cause

console/record/record.js:43 reads only JSON. Take the record out of the page, or say that only records are read.
