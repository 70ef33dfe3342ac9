# B628: a reader can erase its trace from the disclosure log

- Status: mended
- Promises: P92
- Tests: caveats/reader_erases_its_trace.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

A rival reads a bill, and then asks harmless questions until the entry is pushed out, with no gap shown. The case sets the log to 1 MiB. A move or a restore drops the whole log. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, http-api.

## Cause

`DisclosureFiles` dropped the oldest entries, whoever's they were.

## Fix

They are folded into `DisclosureTotals`, one for each caller and relation, in the log's own format. A copy's log still stays on its machine when the copy moves, and the new one begins with a gap.
