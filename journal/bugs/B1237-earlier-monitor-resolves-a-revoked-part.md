# B1237: the monitor of 0.2.0 calls a non-member's part resolved when it is revoked

- Status: mended
- Promises: P112
- Tests: audits/earlier_monitor_resolves_a_revoked_part.py, MonitorTest

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs a monitor that is upgraded after its nodes, and came with the fix of B717.

TAPE from Tapeco is a finding, and is then revoked. The digest says "1 new, 1 resolved", both of TAPE. The control passes.

## Cause

That monitor knows a non-member's row by its whole `Status`, which went on with `; revoked on …`.

## Fix

The status of a non-member's part only names the supplier, as in 0.2.0. The further reasons begin its `Note`, which the command line, the digest and the console show.
