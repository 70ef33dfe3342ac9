# B3540: a lot or value that is written in another way drops its finding, with no `--allow-withdrawals`

- Status: mended
- Promises: P253, P244, P246
- Tests: forms/respelt_lot_drops_its_finding.py

## How it showed

An independent test of the fixes found it at 3115d42b. **It is a regression:** the case passes on 0.4.0.

- **Steps:** SN-1 holds lot `HT 4711` of PIN, and a notice names that lot, so `recalls` has a finding. A write replaces the notice with one for `HT  4711`, with no option. It is taken, and `recalls` is complete with no finding. So it is for a row of `restricted`, and `screen`.
- **Seen:** with two spaces, an inner U+00A0, full-width letters, a soft hyphen, U+200B, `İ` for `I`, `º` for `o`, and half-width kana. The first three in 2 of 2 runs, the others once. A change of case alone keeps the finding.

## Cause

The checks compare by `Folding.keyOf` (`TraceTable.keyOf`), but the forms and the standard rules still compare by `upper(trim(…))`. `DroppedRowCheck` so takes the row for one that stays.
From reading the code, `NoticeLotCheck.meet`, `TopicCheck` and `CoveredDeclarationCheck.hasAnother` also take such spellings for one, and so let them through.

## A possible fix

Use the forms' own key in the checks. If the forms come to use `Folding`, the checks must still use `upper(trim(…))` for as long as an asker on 0.4.0, or a peer with its rules, compares by that.

## How it was mended

The forms now compare by `Folding` too. A node on 0.4.0 still does not, so `DroppedRowCheck` takes a row for the same one only if its `upper(trim(…))` is, and any other respelling needs `--allow-withdrawals`, as in 0.4.0. See [the design](../what-a-recall-reads.md).
