# B602: an authority that forgets a move loses acknowledged writes

- Status: mended
- Promises: P1, P194, P196
- Tests: caveats/authority_forgets_a_move.py

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault (three together).

The replica moves off a stopped node, and a write follows. The administrator's and owner's folders go back in place, so the next directory restores the old placement. The primary is rebuilt from its folder's backup. The left-over copy is served, though a running node has the write. Shown in 3 of 3 runs; the control passes. Admitted: limits, journal/stale-authority.md.

## Cause

`StaleDirectory` relies on a file's time of creation, which a snapshot keeps. The node that knew better was refused as a stranger, and never heard.

## Fix

Two nodes whose directories have other placements compare them when they connect, even if one does not list the other. A node that is shown a later placement of its own peer, signed by the owner and the authority, stops serving that peer (`ForgottenPlacements`). A pair that restarts leaves 2 s for such a node to dial it.

A chain of hashes would have changed the directory's format, and would not have helped: the rebuilt node has seen neither branch. To demand a node's directory before each signature can't be checked by an offline authority. If the node with the write is off or cut off, the left-over copy is served until it connects.
