# B731: a loader's token reads every private fact, by dry runs

- Status: mended
- Promises: P107, P92
- Tests: NoninterferenceTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

A dry run of PUT with an empty file shows ten stored rows. Send those back, and it shows the next ten. Ten requests read all 95 rows of a private price list, and the disclosure log is empty. Shown in 3 of 3 runs; the control passes. Half admitted: journal/safe-defaults.md, but not SECURITY.md.

## Cause

A load's reply sampled stored rows for every role, and its refusals quoted them.

## Fix

Only an owner's reply quotes a stored value. A loader gets counts and its own rows. Counts can still confirm a guess, so `Gate` puts a loader's dry runs in the disclosure log.
