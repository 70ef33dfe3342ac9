# B3151: a reseller's `*` covers a part that it has declared to hold lead

- Status: mended
- Promises: P246, P354
- Tests: WorldTracesTest, lots/resellers_star_hides_declared_lead.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** As above, with `PIN,pinworks,svhc,lead` and `*,rivet-co,svhc,none`. acme's screen passes, and its `values` have no `lead`.
- **Cause:** `form__lacks_own` looks only at `self`, so `*` is given. `Screen.declarationsAt` then drops the non-member's row.
- **Fix:** Let any declaration for the number keep `*` off, and let a listed value count under any maker of that record.

## How it was mended

A maker now gives each declaration under every name that a bill can have for the part's maker, as an expired one under all but its own. So it can be a finding, and covers nothing. A reseller's `*` no longer covers what it only passes on. See [the design](../what-a-recall-reads.md), which also has the cost.
