# B1050: reordering a relation's columns swaps the meaning of its stored values

- Status: mended
- Promises: P63, P66
- Tests: operations/reordered_columns_swap_stored_values.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A member has `.decl recall(notice: text, part: text).`, loaded by column names, and PIN is a finding. It installs `recall(part: text, notice: text)` with its rule changed to match. Nothing warns, and `audit PIN` exits with 0. Shown in 3 of 3 runs; the control passes.

## Cause

`Declaration.conflictWith` (Declaration.java:66) compares only the types and defaults of the existing positions. It refuses an old name at a new position only beyond the old arity. While there are facts, refuse any old name that changes its position.

## Fix

While a relation has facts, no column may take the name that another had. A store whose history has such a change still opens as before.
