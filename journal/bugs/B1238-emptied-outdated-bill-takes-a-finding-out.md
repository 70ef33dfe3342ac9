# B1238: a finding is told as gone from a product when an outdated bill is emptied

- Status: open
- Promises: P112
- Tests: VerdictsModelTest
- Kind: false-pass
- Symptom: If a non-member's part has a bill that is already outdated, and then loses it, the monitor can tell a finding inside it as gone from that product.

## How it showed

An independent test of the mended verdicts found it at f859535e, with one of 200 seeds of the model. It was not tried on real nodes.

## Cause

Not traced. `Judgement.storedBillFault` probably gives such a part the same reasons with and without its bill, so the monitor sees no loss.
