# B1230: a new product resolves a finding that is out of sight

- Status: open
- Promises: P112
- Tests: audits/monitor_resolves_under_a_new_product.py
- Kind: false-pass
- Symptom: A finding behind a lost bill is resolved when its product is renamed, or goes into another.
- Workaround: Do not trust a `resolved` while a part has unknown contents.

## How it showed

An independent test of the mended verdicts found it at f859535e. It needs plain use.

The waived SPRING has lost its bill, and the revoked WIRE in it is out of sight. DOOR then goes into the new JET. The digest resolves WIRE, and has 0 findings. The control passes.

## Cause

`LostBills` knows a lost bill by its present products, and the finding has those of the night on which it was seen.
