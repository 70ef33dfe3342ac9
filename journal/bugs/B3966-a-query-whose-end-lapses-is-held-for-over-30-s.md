# B3966: a query whose end is left to lapse is held for over 30 s

- Status: open
- Promises: P322
- Tests: none
- Kind: operations
- Symptom: Among more than 16 nodes, a supplier can keep a query's version for about 32 s, where 30 are promised.
- Workaround: None is needed for the answers.

## How it showed

An independent test on 18 real nodes saw the memory gauges clear at about 32 s. It did not measure that with a dead origin, of which the promise speaks. It is a regression from [sending no late ends](../holding-calls.md).

## Cause

A node no longer asks about a query with the usual deadline, and drops it 2 s after that deadline. No fix has been tried.
