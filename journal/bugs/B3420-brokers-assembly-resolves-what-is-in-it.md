# B3420: the monitor resolves a revoked part when its assembly is bought from a non-member

- Status: mended
- Promises: P377, P112
- Tests: clients/brokers_assembly_resolves_what_is_in_it.py, MonitorTest, RandomNightsTest

## How it showed

An independent test of the clients found it at 55954b78. It needs plain use.

Acme's DOOR has Rivet Co's GEARBOX, with the revoked WIRE in it. One night that line names Broker, whose site certificate Acme has loaded. The digest has "1 accepted, 1 resolved", "In all: 0 findings", and nothing out of sight. The audit's row for GEARBOX has `unknown_contents`.
monitor.md promises that the finding stays open, and names this very case: "an assembly that moves to a non-member and loses its bill". It showed in 3 of 3 runs. In the control the assembly was Acme's own, as in B1233, and WIRE stays open.

## Cause

A non-member's part has its buyer as `maker`. `FormerBills.among` groups the rows by that maker, and asks only `component@acme("GEARBOX", …)` at the earlier versions. The bill was Rivet Co's, so GEARBOX counts as a part that never had one, and `Comparison.unknownSince` gives 0. `Comparison.earlier` goes by part and maker too.

By the code, it is the same if a member leaves and its customers list it in `outside`, or if the number was already bought from that non-member for another product, since its row is then not new.

## Fix

`FormerBills` repeats the earlier audits of each product that has gained a part with unknown contents, and looks for that number with a bill, at any maker. It does so also if the part's row is not new. That costs an audit for each such product that has a finding.
