# B808: Compare calls a sound report damaged

- Status: mended
- Promises: P215
- Tests: ConsoleFreshnessIT

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

Choose a page from `peerlog report` in Compare. It says "It is not an audit record, or it is damaged". `peerlog diff` takes the same file. Shown in 3 of 3 runs; the control passes.

## Cause

console/record/record.js read only JSON.

## Fix

`readRecord` takes the record out of a report. The console does not make the page again, as `peerlog verify` does, so Compare says that only the record was read.
