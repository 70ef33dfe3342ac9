# B3061: lead that a buyer declares under its own name counts for nothing

- Status: mended
- Promises: P246, P352, P355
- Tests: WorldTracesTest, clients/buyers_declaration_of_lead_counts_for_nothing.py

## How it showed

An independent test of the clients and connectors found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** Stickwell's TAPE is declared as `none`. Acme's laboratory finds lead, and Acme loads `TAPE,acme,svhc,lead`, naming the maker as its audit does. The load takes it with no warning. The screen passes, and `values` lacks `lead`.
- **Cause:** `Screen.declarationsAt` drops it. The earlier fix (`form__lacks_own`, in journal/recalls.md) only keeps the non-member's `*` away, and not its row for that part.
- **Fix:** let a buyer's declaration add a `restricted` finding and count in `values`, but never count as one that holds. A clean one then hides no silence.

## How it was mended

A maker now gives each declaration under every name that a bill can have for the part's maker, as an expired one under all but its own. So it can be a finding, and covers nothing. See [the design](../what-a-recall-reads.md), which also has the cost.
