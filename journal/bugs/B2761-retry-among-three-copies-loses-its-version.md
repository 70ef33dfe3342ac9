# B2761: a retry among three copies can lose its first version, though a copy stayed in reach

- Status: open
- Promises: P34
- Tests: none
- Kind: operations
- Symptom: If a peer with three copies is written just as a query begins, and the replica that the query reads then stalls, the query can end incomplete, with `version_gone`.
- Workaround: Ask again.

## How it showed

In 2 of 30 runs of the promise check's `three-copies`, with three cores for the nodes where the gate gives four. No row was wrong. The gate excuses none of these, so that part can fail by it. No case makes it show at will.

One more of those runs had `P7 unvouched`: a question about a version that had been shown, and not yet acknowledged, was refused or late. Its history was not kept.

## Cause

Probably [the window at an attempt's start](../first-versions.md#with-three-copies). We did not see the routes.
