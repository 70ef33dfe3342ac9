# B614: a peer with its own `certified` rule takes a misspelt bill

- Status: mended
- Promises: P72, P160
- Tests: SlipGateTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an unusual setting.

The peer lists no parts, and certifies by a rule of its own. One line is under `00471` for `00417`. The load exits with 0, and the audit passes without it. Shown in 3 of 3 runs; the control passes. Admitted: B360.

## Cause

AssemblyCheck.java has no list to check against. Fix: take the parts with certificates as the list, or demand `product` there.

## Fix

Where the rules can certify an unlisted part, the parts with certificates count as the list. See [one gate](../one-gate.md).
