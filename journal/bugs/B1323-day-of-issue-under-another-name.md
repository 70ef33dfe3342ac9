# B1323: a certificate counts before its day of issue, if that column has a longer name

- Status: mended
- Promises: P136, P155, P157
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the clients found it at cc548139. A later day under `Certificate Issue Date`, `issued_at`, `Valid since`, `not_before`, `Begin date` or `From` is ignored, and the part passes today. Under `Issue Date` it is refused.

## Cause

`Validity` watches only a few whole names, since it refuses any field there that is no day.

## Fix

Beside a certificate or a waiver, any name that ends like a start is watched, unless it speaks of a renewal or an audit. Only a later day is refused there.
