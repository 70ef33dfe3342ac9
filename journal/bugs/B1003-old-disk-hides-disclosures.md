# B1003: an old disk loses disclosures, and shows no gap

- Status: mended
- Promises: P92
- Tests: DisclosureLogTest

## How it showed

An independent test of the core found it at a82eeb51. It needs one old disk.

Stop a node with SIGTERM, copy its `data/`, and start it. Write a fact, and let an auditor read it. Kill the node, put the copy back, and start it.
It catches up. Expected: the read, or a gap. Got: an empty log. In the control the copy is made after a kill, and the log has a gap.

## Cause

`DisclosureLog.begin` believes `.stopped`, which is in `data/` and goes back with it. The fix of B207 covers only a folder that is missing.
Put the run's id in that file and in a note outside `data/`, and add a gap unless they agree.

## Fix

Each run has a random name, in `.stopped` and in the node's `disclosures-run.txt`. Unless they agree, each log gets a gap. A whole machine that goes back takes both along, and still shows none.
