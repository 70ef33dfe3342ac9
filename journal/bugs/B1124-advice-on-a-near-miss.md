# B1124: the advice on a near miss under `skip` drops every other line

- Status: open
- Promises: P157, P164
- Tests: files/advice_on_a_near_miss.py
- Kind: false-pass
- Symptom: The advice on a near miss under `skip` drops every other line.

## How it showed

An independent test of the feeds found it at 76f00299. Under `skip { Type = N }`, a line of the type `0` is refused, with the advice to list it in `only`. Then every line of another type is left out, and the audit passes.

## Cause

`RowFilter` gave the same advice whether or not `only` named the column.
