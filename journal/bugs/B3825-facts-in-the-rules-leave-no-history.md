# B3825: new rules clear shipped lots at a peer that has all its facts in its rules

- Status: open
- Promises: P244
- Tests: TraceEdgesTest
- Kind: false-pass
- Symptom: If your parts, bills and shipments are all written in the text of your rules, a line that new rules take away no longer counts for your shipped lots.
- Workaround: Store one row in `part`.

## How it showed

It is what the fix of [B3889](B3889-install-keeps-no-lines-where-rules-give-all-tables.md) leaves, and its test shows it.

## Cause

`BillHistory` takes a peer with no stored row behind those tables for an emptied one.

## What was tried

Comparing the lines whenever the old rules give any of those tables failed 7 of the 11 tests in `MonitoredTracesTest`. They replace a peer's whole data by an install, as programs for 0.4.0 may. Such a peer then kept its old lines, and could not take rules without `lot_spelling`, since that had facts.
The fix needs an install that can drop the history, as [B3820](B3820-reloaded-maker-clears-a-traced-lot.md) does.
