# B3074: `audit`, `recalls`, `screen` and reports count unsettled findings

- Status: mended
- Promises: P337
- Tests: clients/command_counts_unsettled_findings.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Stop both copies of a supplier of five clean parts. `peerlog audit DOOR` says "It has 5 findings so far", and so does its report. The whole answer has none. `query --form` and the console count rightly.
- **Cause:** B2063 was mended in `Form.findings` and the console, but not in `AuditResult.describe` or `Conclusion.of`.
- **Fix:** one count for all, with "and N more in doubt". A report then needs a new layout.

## Fix

`RecordCounts.findingsSoFar` counts the settled findings, and says how many more are in doubt. `audit`, `recalls`, `screen`, `verify` and reports use it. Reports have the layout 3 for that, and those of layouts 1 and 2 still verify. Release 0.4.0 can't verify a report of layout 3.
