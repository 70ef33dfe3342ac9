# B1233: a bill that is lost as its assembly is outsourced resolves what was in it

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

Acme's own PANEL, with the revoked WIRE in it, moves to Stickwell, and that night's file lacks its bill. The digest accepts PANEL, resolves WIRE, and has 0 findings. If the two changes come on two nights, WIRE stays open. The control passes.

## Cause

A part that passes has no row, so `Comparison` could not tell it from a new part that never had a bill.

## Fix

The monitor's state keeps the versions that the last complete audit and any later ones read. A state of 0.2.0 takes them from its last record.
When a non-member's part with no bill first appears, `FormerBills` asks its buyer whether it had a bill at any of them. That is one query for each hundred such parts and each version, and none while no finding is open.

If the buyer has forgotten the version, the bill counts as lost. If it is out of reach, the run fails and the next one asks again.
To count every such part as lost would keep a finding open for good whenever a non-member's part replaces it. The console's comparison with a record keeps nothing, so there that is the rule.
