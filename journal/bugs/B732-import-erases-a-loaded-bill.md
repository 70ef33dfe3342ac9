# B732: an import erases a bill that was loaded from a file

- Status: mended
- Promises: P175, P176
- Tests: SourcesTest, ReimportTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

Bom.csv puts the expired PIN in a non-member's PANEL. One revision of DOOR's document lacks PANEL, and its bill is removed, with a note but no `--force`. The next has PANEL again, and DOOR passes. An own part's loaded bill stays. Shown in 3 of 3 runs; the control passes.

## Cause

ImportPlan.java:291, B234's fix, asks who gave the bill only for the peer's own parts. Ask `isOnlyOurs` for both, or object.

## Fix

A dropped component's bill goes only if every line came from other products' documents, whoever makes the part. The bought part gets it back when it returns. A new part of the peer's own does not, without `--skip-check assemblies`.
