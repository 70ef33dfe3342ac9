# B1156: `facts_read` leaves out facts that were read

- Status: open
- Promises: P28
- Tests: access/read_facts_are_not_counted.py
- Kind: answer
- Symptom: `facts_read` is too low, down to 0, if a lookup uses only the column after its key.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

`?- bom("JET", P, _, _).` gives 50 rows, and `facts_read` is 0.

## Cause

The fix of B622 counted every skip scan as no facts, and not only the two in the standard rules.
