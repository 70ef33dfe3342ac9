# B3229: the monitor is silent about a recall's unknown rows

- Status: mended
- Promises: P250
- Tests: MonitoredTracesTest

## How it showed

An independent reading of what the journal, documents and tests admitted found it at 55954b78. The cause comes from reading the code.

- Fault: The monitor does not tell of a recall's `unknown` rows, so it is silent about a supplier whose rules are too old to give notices.
- Admitted in: monitor.md.
- Cause: `Alerts` kept those rows, and left them to the portfolio, which has no finding for old rules.

## Fix

Each digest has `not_traced`: a line for each maker and reason, with the number of its parts. It leaves out the parts whose unknown contents the audit tells of.
