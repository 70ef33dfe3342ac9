# B1953: `peerlog status` says "All is well" for ever of a peer that was never loaded

- Status: mended
- Promises: P108, P202
- Tests: StatusCommandTest

## How it showed

An independent test of the upgrade from 0.2.0 found it. A peer at version 0 gets no `feed_stopped`, even with `--stale-after 1s`.

## Cause

The silence is counted from the last load, or else from the first install of rules. Such a peer has neither.

## Fix

Its silence is counted from the start of the node, so a member that has just joined is still well. A restart begins that count again, since an empty store keeps no time.
