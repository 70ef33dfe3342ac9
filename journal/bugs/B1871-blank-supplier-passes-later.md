# B1871: a part with a blank supplier passes once a later document calls it the member's own

- Status: mended
- Promises: P174, P178
- Tests: audits/blank_supplier_passes_later.py, SourcesTest

## How it showed

A reading of the code suspected it, and it was reproduced at fae2f5a7. DOOR's document only names PIN, with a blank supplier, so PIN is a finding. WING's document has an empty PIN of the member's own. With `--force`, DOOR passes on the site certificate. In the other order, the check `makers` refuses it (B1217).

## Cause

The blank was stored as the member's own name, and then forgotten.

## Fix

`imported` records the blank for as long as that document's line stays. An import that makes such a number raw, or gives it a bill, needs `--skip-check makers`, once. A blank that an earlier release stored is recorded at its document's next import.
A row of `raw` or a bill from the member's files is still its own word on that number, as in B1217.
