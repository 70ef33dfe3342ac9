# B1828: `load` advises `--allow-removals`, which it lacks

- Status: mended
- Promises: P156, P161
- Tests: audits/load_advises_an_option_that_it_lacks.py

## How it showed

An independent test of the mends to the feeds found it at fae2f5a7. The refusal ends with "If the files are whole, give --allow-removals". That gives "Unknown option".

## Cause

Since the mend of B1736, `LiftedRevocationCheck` refuses a load too, and its `consent` is the same for every upload.

## Fix

Only `sync` names that option. The refusal itself says to give the old row too, which `load` can do.
