# B3152: a buyer's own declaration of lead is dropped

- Status: mended
- Promises: P246, P352
- Tests: WorldTracesTest, lots/own_test_result_is_dropped.py

## How it showed

An independent test of files, lots, notices and declarations found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** acme declares lead in a non-member's PIN under its own name. The non-member's declaration for PIN says `none`. The screen passes, and shows no `lead`.
- **Cause:** `Screen.declarationsAt`. The fix in journal/recalls.md keeps only `*` off, and not a row for the part itself.
- **Fix:** Count such a row towards `restricted` and `values`, and never towards being declared.

## How it was mended

A maker now gives each declaration under every name that a bill can have for the part's maker, as an expired one under all but its own. So it can be a finding, and covers nothing. See [the design](../what-a-recall-reads.md), which also has the cost.
