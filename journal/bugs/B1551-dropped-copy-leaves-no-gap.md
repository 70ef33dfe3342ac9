# B1551: what a former copy disclosed is missing with no gap

- Status: mended
- Promises: P92
- Tests: operations/dropped_copy_leaves_no_gap.py

## How it showed

An independent test of the operator's tools found it at 8402eae0. It needs plain use.

An auditor reads at a second replica, which is then dropped. The logs of the two copies that stay have the reads before and after, and nothing between. With `--move`, the case moves the replica away and back, with the same result. The control ends on a new node, and passes.

## Cause

`DisclosureLog.noteEarlierLogs` adds a gap only to a log that does not exist yet. A copy that stays, or returns, notes nothing when another leaves.

## Fix

Every copy's log gets one gap for each placement that takes the peer from a node. An empty file beside the log names that placement.
