# B1700: a primary refuses an honest replica that holds a long fact

- Status: open
- Promises: P4, P38
- Tests: caveats/long_fact_fails_a_rebuild.py
- Kind: operations
- Symptom: If a fact has a key of about 256 bytes or more, or a text of some thousands, a primary that has lost its disk says that its replica's facts "are not those written". The peer takes no writes.
- Workaround: Sign the command that the status prints.

## How it showed

An independent test of the fix of B605 found it at 0266369f, with random writes. It needs plain use, and one lost disk.

Write one fact with a first column of 260 bytes, or a later one of 3,000. Empty the primary. Shown for each of 7 such facts; 7 shorter ones pass.

## Cause

`TableFiles.moveInto` ingests the long keys, but does not add their indexes to `Database.spacesWithLongKeys`. So the sum of the state that has arrived leaves those facts out.
By that reading, long facts that a host has added go unchecked too.
