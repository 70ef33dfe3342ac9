# B244: a left-over newcomer is served if its removed peer comes back on it and a new node

- Status: mended
- Promises: P4, P7
- Tests: operator/left_over_newcomer_returns_with_a_third_node.py

## How it showed

It is a remainder of [B237](B237-removal-forgets-a-left-over-newcomer.md), which a tester saw twice on real nodes. A machine with a left-over folder was placed back. Before it had started, the other copy stopped, and the peer was removed. It came back on that machine and a new node, with `--former-is-off` and without `--survivor-is-complete`. The old folder answered `complete` without an acknowledged write, whose version was given out again. With no removal the authority refused the move. This breaks P4, P7 of [the promises](../../acceptance/promises.md).

## Cause

A directory names one newcomer, which is here the new node. `MoveRules.checkReturn` does not ask whether the node that stays was ever filled, as the check of an ordinary move does.

## Fix

The authority judges a return on one of the last two nodes as it judges a move, and refuses one that rests on a newcomer that was never seen to be filled.

[The roll call](../roll-call.md) has since taken the place of the copies' part in this.

## Test

`operator/left_over_newcomer_returns_with_a_third_node.py`.

## Cost

None.
