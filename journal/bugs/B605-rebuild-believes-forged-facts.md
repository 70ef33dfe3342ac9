# B605: a replica's host can replace acknowledged facts when a new primary is filled

- Status: mended
- Promises: P2, P4, P89
- Tests: LostWritesTest, ForgerySimulationTest, ForgedRebuildTest, KeyHandoverTest, security/new_primary_believes_forged_facts.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs a hostile member.

The primary loses `data/`, and the host restores a trial cluster's backup in place of its copy. The primary then serves those rows as complete, though its status sees that the history differs. Shown in 3 of 3 runs; the control passes. Admitted: SECURITY, journal/limits-without-a-fix.md.

## Cause

An entry's code covers its place in the log, and not its contents.

## Fix

Another history lacks the place that the primary's node has noted, so the peer waits (B601).

Each entry's code now also holds a keyed sum of the rules and facts, and a primary that made the last write [takes back only a state with that sum](../checked-rebuilds.md). That mends the case as it was found, and a host's edits inside its store, for an emptied, old, damaged or restored disk. `ForgedRebuildTest` shows it on real stores.

A primary with another key had nothing to check with. The key of the codes now comes from the owner, whose placement [hands it to the next primary](../handing-over-code-keys.md), and says that a code is required.
With 0.3.0, the case's new primary answered `complete` with the forged row. A peer of an earlier release is protected once its owner has signed, written and signed again.

That mends the latest facts and rules. **Earlier versions are still unchecked,** which this bug used to include, and is now [B2180](B2180-rebuild-believes-an-altered-past.md).
