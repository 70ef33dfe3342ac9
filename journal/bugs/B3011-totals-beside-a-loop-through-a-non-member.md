# B3011: `quantities` gives totals beside a part with unknown contents

- Status: mended
- Promises: P75
- Tests: EveryReasonTest, forms/totals_beside_a_loop_through_a_non_member.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: PIN is made only of a non-member's PLATED-PIN, whose bill has only PIN. The audit says `loop unknown_contents` of PIN. `quantities` still gives totals for the product's other parts. If acme makes PLATED-PIN, it gives none.
- Cause: `QuantityTotals.withUnknownContents` takes every non-member's part for an end. `BillFaults.findingIfBought` does so only if it has no bill.
- Fix: use one test of unknown contents in both.

## How it was mended

A non-member's part ends a bill only if it has no line for another part, as in the audit.
