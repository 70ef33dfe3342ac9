# B611: no answer shows a dead feed

- Status: mended
- Promises: P148
- Tests: MonitorTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

A supplier's feed has stopped. Its customer's audit passes, and neither the verdict, the profile nor OpenAPI offers the time of its last load. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/last-promise-check.md.

## Cause

It was not built.

## Fix

From wire version 18, a site's first report of a peer says when its version was first served. That is five bytes for each peer. A form's verdict gives the times as `written_at`, and the command line, the monitor and the console name each member that has written nothing for four days. Any write counted, also new rules, until [B1891](B1891-new-rules-hide-a-dead-feed.md). A node of 0.2.0 gives no time, and a record holds none.

Shown by `MonitorTest.aDigestSaysWhenEachMemberLastWrote`.
