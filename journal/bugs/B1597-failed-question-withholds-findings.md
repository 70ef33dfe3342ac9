# B1597: a failed question about earlier bills withholds the night's findings

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

It was suspected from the code, and reproduced at 8402eae0. The portfolio is complete, and has a new finding. The question that B1233 added then fails, and the digest says `NO AUDIT`.

## Cause

`Monitor` asked it before it took any row of the portfolio.

## Fix

The run then counts as incomplete: it reports its findings, and resolves nothing. A new finding whose earlier bill is unknown counts as having lost one, as when its maker has forgotten that version.
