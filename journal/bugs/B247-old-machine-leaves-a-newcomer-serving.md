# B247: a machine that goes back to before a move leaves the newcomer serving

- Status: open
- Promises: P4, P14
- Tests: operator/old_machine_leaves_a_newcomer_serving.py
- Kind: data
- Symptom: If the copy that stays goes back to before a move, with its whole folder, while the former copy has not heard of the move, those two take writes. A new copy that is cut off then answers without them.
- Workaround: Stop a new copy before you turn its partner's machine back.

## How it showed

A model of moves found it, and real nodes then showed it. The replica was down and was being moved, and the primary filled the newcomer. The newcomer was then cut off, the primary's whole folder went back to before the move, and the former replica started. Those two took a write, and the newcomer answered `complete` without it. This breaks P4, P14 of [the promises](../../docs/promise-list.md).

## Cause

A newcomer serves as soon as it is filled, before the former copy has heard of the move. Only the survivor's folder then says that the newcomer exists.

## Fix

None yet.

## Test

`operator/old_machine_leaves_a_newcomer_serving.py` is expected to fail.
