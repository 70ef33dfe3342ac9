# B1101: `-p` replaces the part of a form, so another part is audited

- Status: mended
- Promises: P96
- Tests: clients/second_value_replaces_the_first.py

## How it showed

An independent test of the clients left it as a lead, and its case showed it.

`query --form upstream DOOR -p part=HOOK` printed the passing audit of HOOK, with no word of DOOR.

## Cause

The values went into one map, where the last won.

## Fix

Two different values for one name are refused with exit code 2, whether they come from `--form`, `-p` or `--row`.
