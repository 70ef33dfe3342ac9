# B247: a machine that goes back to before a move leaves the newcomer serving

- Status: mended
- Promises: P4, P14
- Tests: operator/old_machine_leaves_a_newcomer_serving.py

## How it showed

A model of moves found it, and real nodes then showed it. The replica was down and was being moved, and the primary filled the newcomer. The newcomer was then cut off, the primary's whole folder went back to before the move, and the former replica started. Those two took a write, and the newcomer answered `complete` without it. This breaks P4, P14 of [the promises](../../acceptance/promises.md).

## Cause

A newcomer serves as soon as it is filled, before the former copy has heard of the move. Only the survivor's folder then says that the newcomer exists.

## Fix

[The roll call](../roll-call.md). A newcomer is filled, but serves only once every former copy has saved the new placement or is signed off.

## Test

`operator/old_machine_leaves_a_newcomer_serving.py`, which fails at 8997f7a2.
