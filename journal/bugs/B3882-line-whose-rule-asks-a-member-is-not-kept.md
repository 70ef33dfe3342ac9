# B3882: a derived line is not kept if its rule asks another member

- Status: open
- Promises: P244
- Tests: forms/line_whose_rule_asks_a_member_is_not_kept.py
- Kind: false-pass
- Symptom: If your own rule for `bom` also asks another member, a line that you take from your own table no longer counts for your shipped lots. Nothing warns of it.
- Workaround: Record each lot's inputs.

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. With `bom(A, P, S, 1) :- erp(A, P, S), accepted@S("AS9100").`, the member removes its own row of `erp`, and the shipped lot passes. So it does after an install that drops `bom(A, P, S, 1) :- design@eng(A, P, S).`

## Cause

`LocalQueries` takes a call to another peer to have no answers, and says so in `asksOthers`. `DerivedLines.linesOf` ignores that, so the line was never there.

## A possible fix

Leave such calls out of the rules for the lines before the write, since a line too many only adds findings. Or refuse a removal from that table without `allow_withdrawals`.
