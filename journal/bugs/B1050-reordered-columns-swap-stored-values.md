# B1050: reordering a relation's columns swaps the meaning of its stored values

- Status: open
- Promises: P63, P66
- Tests: operations/reordered_columns_swap_stored_values.py
- Kind: false-pass
- Symptom: If new rules put a stored relation's columns of one type in another order, its facts keep their old order, and a recalled part can pass.
- Workaround: Load the relation again with `sync` straight after such a change.

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A member has `.decl recall(notice: text, part: text).`, loaded by column names, and PIN is a finding. It installs `recall(part: text, notice: text)` with its rule changed to match. Nothing warns, and `audit PIN` exits with 0. Shown in 3 of 3 runs; the control passes.

## Cause

`Declaration.conflictWith` (Declaration.java:66) compares only the types and defaults of the existing positions. It refuses an old name at a new position only beyond the old arity. While there are facts, refuse any old name that changes its position.
