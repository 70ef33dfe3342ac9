# B3321: the part `*` lists a member's non-member suppliers

- Status: mended
- Promises: P104, P356
- Tests: TraceEdgesTest, access/star_lists_a_members_outside_suppliers.py

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** forge declares an origin for all parts of two non-members, with part `*`, as screening.md allows. A rival that knows none of its numbers asks `?- form__declaration@forge("*", "ORIGIN", Maker, _, Value, _).`
  It gets both suppliers' names and countries, though `outside` is private. `form__declares` and `form__declared` give them too. It is one call, so the budget does not stop it.
- **Cause:** `form__declaration(P, …) :- form__stated(P, …)` in `TraceRules` takes `*` for a part's number, and so returns every maker's blanket row.
- **Fix:** add `P != "*"` to that rule, and give nothing for that number in the other. A blanket row is then given only for a part that is bought from that maker.

## How it was mended

`form__declaration` has no row for the part `*`.
