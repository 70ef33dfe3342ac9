# B3562: a peer's copies differ on when a member joined, so a failed audit is repeated as a pass

- Status: mended
- Promises: P20, P12, P98
- Tests: operator/copies_differ_on_a_joining.py

## How it showed

An independent test of the fixes found it at 4a175c79. It comes from the fix of B3007: before that, every copy gave the finding.

- **Steps:** acme's replica is upgraded from 0.4.0, `boltco` joins, and then the primary is upgraded. An audit at the primary fails, and is recorded. The primary is stopped, and the record is verified at the replica.
- **Seen:** DIFFERENT: the finding has become `accepted`. In 3 of 3 runs. If both nodes are upgraded before the joining, it is verified.

## Cause

`joined.txt` is each node's own. The primary found boltco in its first directory, so it has "always been there", and the verdict does not name it. The replica saw it join, finds it missing from `as_of`, and takes it for a non-member.
From reading the code, no upgrade is needed: a node that replaces a copy after the joining, or that has lost `joined.txt`, differs from its partner in the same way. It lasts for each record that is made before the asker's next write.

## Fix

The attempt at B3007 that caused it was undone before any release. The present directory always counts, so a member is never taken for a non-member.
