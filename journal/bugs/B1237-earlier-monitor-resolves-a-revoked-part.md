# B1237: the monitor of 0.2.0 calls a non-member's part resolved when it is revoked

- Status: open
- Promises: P112
- Tests: audits/earlier_monitor_resolves_a_revoked_part.py
- Kind: answer
- Symptom: At a later node, the monitor of 0.2.0 tells a non-member's revoked part as both resolved and new. Its totals are right.
- Workaround: Upgrade the monitor as soon as its nodes.

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs a monitor that is upgraded after its nodes, and came with the fix of B717.

TAPE from Tapeco is a finding, and is then revoked. The digest says "1 new, 1 resolved", both of TAPE. The control passes.

## Cause

That monitor knows a non-member's row by its whole `Status`, which now goes on with `; revoked on …`. The further reasons would have to move to `Note`.
