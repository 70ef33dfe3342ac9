# B1233: a bill that is lost as its assembly is outsourced resolves what was in it

- Status: open
- Promises: P112
- Tests: audits/monitor_resolves_inside_an_outsourced_part.py
- Kind: false-pass
- Symptom: If an assembly that passed moves to a non-member and loses its bill between two runs, the monitor calls the findings inside it resolved.
- Workaround: Keep the bill until the monitor has run once with the new supplier.

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

Acme's own PANEL, with the revoked WIRE in it, moves to Stickwell, and that night's file lacks its bill. The digest accepts PANEL, resolves WIRE, and has 0 findings. If the two changes come on two nights, WIRE stays open. The control passes.

## Cause

A part that passes has no row, so `Comparison.unknownSince` can't tell it from a new part that never had a bill. To count every such part as lost would keep a finding open for good whenever a non-member's part replaces it. Ask `upstream` at the versions of the last record, and see whether the part's `Basis` was `bill`.
