# B3603: a lost bill lowers a recall to "possibly affected"

- Status: mended
- Promises: P112, P377, P378
- Tests: clients/lost_bill_lowers_a_recalls_status.py

## How it showed

An independent test of the fixes found it at 2e8d5a67. The cause comes from reading the code.

- **Steps:** DOOR SN-1 is traced to heat H1 by way of PIN, and HATCH possibly has it. One night the supplier's files lack PIN's bill and inputs. `peerlog recalls` calls PIN `unknown` in SN-1. The digest has `ORE from smelt: possibly affected; was "affected"; … in DOOR lot SN-1 for Northern Air (has lot H1), HATCH …`, and `out_of_sight` is empty.
- **Control:** nothing is lost, and no change is told.

## Cause

`Comparison.withHiddenUses` adds the hidden uses to tonight's row, which has the status of the visible ones alone. `isNews` guards against that for an incomplete answer (`mayLackASureUse`), but nothing does for a lost bill.

## Fix

While a use of a notice is hidden, a status of `affected` stays.
