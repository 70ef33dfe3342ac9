# B1232: a bill that is lost with a change of subcontractor resolves what was in it

- Status: open
- Promises: P112
- Tests: audits/monitor_resolves_at_a_new_subcontractor.py
- Kind: false-pass
- Symptom: A finding is resolved when the part around it moves to another non-member and loses its bill.
- Workaround: Do not trust a `resolved` while a part has unknown contents.

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

PANEL, with the revoked WIRE in it, moves from Tapeco to Stickwell, and that night's file lacks its bill. The digest resolves WIRE, and has 0 findings. The control passes.

## Cause

`Comparison.unknownSince` looks for the part's earlier row under its new supplier, and takes it for a part that never had a bill.
