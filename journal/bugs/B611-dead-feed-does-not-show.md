# B611: no answer shows a dead feed

- Status: open
- Promises: P148
- Tests: caveats/dead_feed_does_not_show.py
- Kind: false-pass
- Symptom: No answer shows a dead feed.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A supplier's feed has stopped. Its customer's audit passes, and neither the verdict, the profile nor OpenAPI offers the time of its last load. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/last-promise-check.md.

## Cause

It was not built. Fix: send each version's time with the version, as `verify` already gets it, and show it in forms, the monitor and the console.
