# B3823: a derived line is not kept if its rule takes a value from another member

- Status: open
- Promises: P244
- Tests: TraceEdgesTest
- Kind: false-pass
- Symptom: If your own rule for `bom` or `source` takes a value from another member, as in `bom(A, P, S, 1) :- design@eng(A, P, S).`, a line that it no longer gives stops counting for your shipped lots.
- Workaround: Store the lines in a table of your own, or record each lot's inputs.

## How it showed

An independent test found it at 4bd7d987, as a part of [B3882](B3882-line-whose-rule-asks-a-member-is-not-kept.md).

## Cause

A write asks no other peer. It can suppose that a test there holds, but it can't guess a value. Nor does it see the other member's own writes.

## A possible fix

Ask the engine for the lines before the write is judged. That has not been tried. It would make a write wait for another member.
