# B1232: a bill that is lost with a change of subcontractor resolves what was in it

- Status: mended
- Promises: P112
- Tests: MonitorTest

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

PANEL, with the revoked WIRE in it, moves from Tapeco to Stickwell, and that night's file lacks its bill. The digest resolves WIRE, and has 0 findings. The control passes.

## Cause

`Comparison.unknownSince` looks for the part's earlier row under its new supplier, and takes it for a part that never had a bill.

## Fix

A row with a new supplier is compared with the part's row from its earlier one.

Shown by `MonitorTest.aBillIsLostEvenIfItsPartMovesToAnotherNonMember`.
