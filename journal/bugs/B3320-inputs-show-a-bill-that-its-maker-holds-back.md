# B3320: lots show a bill that its maker's rules hold back

- Status: mended
- Promises: P356, P151, P78
- Tests: TraceEdgesTest, access/inputs_show_a_bill_that_its_maker_holds_back.py

## How it showed

An independent test of rights and secrets found it at 55954b78. The cause and the suggested fix come from reading the code.

- **Steps:** forge adds `not confidential(A)` to its two rules for `component`, and lists STRUT there. `component` and `source` then give no row for STRUT, and `upstream` stops at it. forge loads `lot_input` for STRUT.
  Now acme's plain `screen` lists STRUT's parts, its non-member supplier, and the tier below. Any member gets the same from `form__holds@forge("STRUT", "*", …)` or `form__parts`, with no lot number. No install or flag is involved.
- **Cause:** `TraceRules.narrowestExport` takes only the exports of `source`, `component` and `evidence`, and not their rules. `form__content` reads `lot_input` itself, through `form__ever_input` and `form__recorded`, and takes the hidden lines for inputs that are not on the bill.
  `form__notice`, `form__declaration` and `form__basis` also read their tables directly. `form__unit` does it right: it joins `component`.
- **Fix:** give a part's inputs, notices and declarations only where the peer's own rules show its bill: every row of `bom` for that part is in `component`, and `evidence` has a row for it. Otherwise give the basis `unknown`, so that the form has a finding.

## How it was mended

If a peer has its own rules for `component` or `evidence`, and they hide any of a part's bill, `form__is_held_back` keeps back its inputs, lost lines, notices and declarations, and its basis is `unknown`. See [the design](../what-a-recall-reads.md), which also has the cost.
