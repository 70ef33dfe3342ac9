# B610: an export that was cut short makes a failing product pass

- Status: open
- Promises: P210, P158
- Tests: caveats/export_cut_short.py
- Kind: false-pass
- Symptom: An export that was cut short by under ten lines, or under a tenth, makes a failing product pass.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Tonight's `bom.csv` has only the first 5 of 90 lines. `sync` exits with 0, and the audit turns from failed to passed. `PUT` has no such guard at any size. Shown in 3 of 3 runs; the control passes. Admitted: loading, http-api.

## Cause

RemovalGuard.java:13 starts at 100 rows and a tenth. I6 allows that, so the fix is partial: let the mapping name a count or trailer line, and refuse a shorter file whose last line has no end.

## Mended so far

`ShortBillCheck` refuses a sync or `PUT` that takes ten lines or more, and over a tenth, out of bills that stay in use (`SlipGateTest`). A smaller loss looks like an ordinary night. The case now cuts only the last two lines.
