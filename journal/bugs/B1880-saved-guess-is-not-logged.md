# B1880: a loader confirms a guess by saving it, and the log has no entry

- Status: mended
- Promises: P92, P107
- Tests: NoninterferenceTest

## How it showed

A rereading of SECURITY.md found it at fae2f5a7. A loader sends one row of a private price list, with no dry run. The reply says `"added": 0` exactly if that row is stored. The disclosure log has nothing, and the facts are as before.

## Cause

[B1353](B1353-loaders-guess-is-not-logged.md) logged dry runs and refusals, though a saved load's reply has the same counts.

## Fix

`Load` notes the matches of every attempt. It costs an entry for each relation of a loader's write, so a nightly sync shows in the log with its unchanged and removed rows.
