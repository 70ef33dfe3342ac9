# B1593: `rules install -` keeps an own rule that the text has deleted

- Status: mended
- Promises: P95, P110
- Tests: operations/piped_rules_keep_a_deleted_rule.py

## How it showed

It was suspected from the code, and reproduced at 8402eae0. It is B1321 on standard input: the command exits with 0, and installs nothing.

## Cause

The mend of B1321 spared standard input, for the sake of `rules standard | rules install -`.

## Fix

A text is treated alike wherever it comes from. A job that pipes the standard rules again and again, at a peer with rules of its own, must use `rules upgrade`.
