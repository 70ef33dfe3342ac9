# B3151: a reseller's `*` covers a part that it has declared to hold lead

- Status: open
- Promises: P246, P354
- Tests: lots/resellers_star_hides_declared_lead.py
- Kind: false-pass
- Symptom: A reseller's `*` covers a part that it has declared to hold lead.

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** As above, with `PIN,pinworks,svhc,lead` and `*,rivet-co,svhc,none`. acme's screen passes, and its `values` have no `lead`.
- **Cause:** `form__lacks_own` looks only at `self`, so `*` is given. `Screen.declarationsAt` then drops the non-member's row.
- **Fix:** Let any declaration for the number keep `*` off, and let a listed value count under any maker of that record.
