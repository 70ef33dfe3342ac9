# B621: a plain `PUT /rules` widens exports

- Status: mended
- Promises: P105
- Tests: RulesUpgradeTest

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs plain use.

With no flag, a peer with its own rules exports a private relation of prices, and a rival reads it. A peer with no facts yet loses its narrowed exports too. Shown in 3 of 3 runs; the control passes. Admitted: http-api.

## Cause

Widening.java:36 and 45 guard only some peers. Fix: make `REFUSED` the default whenever a program is installed. Relations that are new in the program are never checked, so a new exported rule over a private relation passes too.

## Fix

With no flag, every widening is refused, at any peer. A new exported relation counts if it rests on one that its readers could not read whole.
