# B890: a loader's token reads every stored fact, and leaves no trace

- Status: mended
- Promises: P107, P78, P92
- Tests: NoninterferenceTest

## How it showed

An independent test of roles, exports and records found it at a82eeb51. It needs plain use.

A loader sends `PUT /facts/price?dry_run=true` with no rows. `sample_removed` gives ten rows of that private relation. It sends those back, and gets the next ten. So it reads 300 of 300, with no new version and no entry in the disclosure log. Shown in 3 of 3 runs; the control passes. Only journal/safe-defaults.md hints at it.

## Cause

A load's reply sampled stored rows for every role, and its refusals quoted them.

## Fix

Only an owner's reply quotes a stored value. A loader gets counts and its own rows. Counts can still confirm a guess, so `Gate` puts a loader's dry runs in the disclosure log.
