# B3009: a lot from a member's own rule loses its inputs unless it is in capitals

- Status: mended
- Promises: P244, P248
- Tests: TraceEdgesTest, forms/lots_from_a_members_own_rule_need_capitals.py

## How it showed

An independent test of the query core and the forms found it at 55954b78. The cause and the suggested fix come from reading the code.

- Steps: add `lot_input(P, L, C, M, W) :- batch_record(P, L, C, M, W, _).` The lot `sn-1` has the bad heat, and `sn-2` a good one. Both are `possibly affected`, with the lot `*`. With `SN-1` and `SN-2`, only the first has a row, which is `affected`.
- Cause: `form__recorded` in `TraceRules` finds other spellings only through `lot_spelling`, which `TraceChecks.checkRows` fills from stored rows.
- Fix: if `lot_input` has rules, derive `form__recorded` from them with `upper(trim(…))`, or refuse such rules at install.

## How it was mended

If `lot_input` has rules, the lots that are not their own keys are listed from the relation itself, once for each query and part. That takes time in proportion to the square of such lots, so a member with many thousands should store them. See [the design](../what-a-recall-reads.md), which also has the cost.
