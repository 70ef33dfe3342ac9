# B605: a replica's host can replace acknowledged facts when the primary is rebuilt

- Status: open
- Promises: P2, P4, P89
- Tests: LostWritesTest
- Kind: loss
- Symptom: A replica's host that edits the facts inside its store has them believed when the primary is rebuilt.
- Workaround: After a rebuild from another company's machine, compare the peer with your own records.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

The primary loses `data/`, and the host restores a trial cluster's backup in place of its copy. The primary then serves those rows as complete, though its status sees that the history differs. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, journal/limits-without-a-fix.md.

## Cause

An entry's code covers its place in the log, and not its contents.

## Fix

In part. Another history lacks the place that the primary's node has noted, so the peer waits (B601). An emptied primary also refuses a log that goes beyond that place and does not end in its own code.

A host that rewrites facts inside its store, and keeps their versions and epochs, is still believed. To catch that, each entry needs a signed hash of the facts that survives retention, new columns and new indexes. That is a new format of entries, and was not attempted.

A code over each entry's payload would need no new format, and would pass the test. But it stops no host: the sender chooses between entries and a checkpoint, and a checkpoint has no entries.
The least that works is a keyed sum of all stored facts, kept in the primary's note and checked after a rebuild. Every path that writes or sweeps facts would have to maintain it.
