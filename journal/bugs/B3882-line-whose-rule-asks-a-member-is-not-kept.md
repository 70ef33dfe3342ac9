# B3882: a derived line is not kept if its rule asks another member

- Status: mended
- Promises: P244
- Tests: TraceEdgesTest, forms/line_whose_rule_asks_a_member_is_not_kept.py

## How it showed

An independent test found it at 4bd7d987. It shows at 7c108c5d too. With `bom(A, P, S, 1) :- erp(A, P, S), accepted@S("AS9100").`, the member removes its own row of `erp`, and the shipped lot passes. So it does after an install that drops `bom(A, P, S, 1) :- design@eng(A, P, S).`

## Cause

`LocalQueries` takes a call to another peer to have no answers, and says so in `asksOthers`. `DerivedLines.linesOf` ignores that, so the line was never there.

## How it was mended

A write still asks no other peer. `DerivedLines` compares the lines a second time, and takes each test at another member to hold if it can add lines, which `RemoteConditions` reads off the rules. After the write only the same calls hold, so a line whose test changes is kept too.
A line that the other member never allowed may be kept, which only adds findings. A peer with such a rule pays twice the local queries.

A refusal was the other choice. It would have stopped the member's nightly loads, and kept nothing once they were forced.
`aLineWhoseRuleTestsAMemberStaysInEarlierLots` and `aLineStaysInEarlierLotsWhenItsRuleComesToTestSomethingElse` failed without the fix.
A rule that takes values from the other member, as `design@eng(A, P, S)` does, is not mended: that is [B3823](B3823-line-that-is-taken-from-a-member-is-not-kept.md).
