# B605: a replica's host can replace acknowledged facts when a new primary is filled

- Status: open
- Promises: P2, P4, P89
- Tests: LostWritesTest
- Kind: loss
- Symptom: A replica's host that edits its store is believed by a primary with a new machine or key, or whose last write was made by 0.2.0. Any other primary checks the latest facts and rules when it is rebuilt, but not earlier versions.
- Workaround: After a new primary has been filled from another company's machine, compare the peer with your own records.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

The primary loses `data/`, and the host restores a trial cluster's backup in place of its copy. The primary then serves those rows as complete, though its status sees that the history differs. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, journal/limits-without-a-fix.md.

## Cause

An entry's code covers its place in the log, and not its contents.

## Fix

In part. Another history lacks the place that the primary's node has noted, so the peer waits (B601).

Each entry's code now also holds a keyed sum of the rules and facts, and a primary that made the last write [takes back only a state with that sum](../checked-rebuilds.md). That mends the case as it was found, and a host's edits inside its store, for an emptied, old, damaged or restored disk. `ForgedRebuildTest` shows it on real stores.

Two forms are left, and [that note](../checked-rebuilds.md#what-is-left) says why. A primary with another key has nothing to check with, which `LostWritesTest` shows. And the sum is of the latest version alone.

For the first, no check can work with what a new node has today. Take an honest run, and one in which the owner wrote other facts and the host altered them to match. Once the former primary's key is gone, the new node hears the same in both, but for codes that it can't check.
Only a further word, of the owner or of a former primary that still runs, could tell them apart. That needs a new form of placement or roll call. It was designed, and not built.
