# B1500: with three copies, a disk that hangs amid two catch-ups fails another peer's writes

- Status: mended
- Promises: P114, P131
- Tests: storage/hung_catch_ups_fail_another_peers_writes.py

## How it showed

An independent test of the core found it at 8402eae0. It needs ordinary faults (a pause, and then a hung disk, at one node).

Three peers have the same three nodes. One replica's disk hangs while two of them send it checkpoints. The third uploads 16 MB. Expected: 200 after 5 s, as in the control, where those two have caught up.
Got: 503 after 30 s, for a small write too. The status calls the sound replica `out_of_touch` as well, and says that it "does not respond".

## Cause

The two catch-ups hold all of the link's `CatchUpBudget`, for a patience that has doubled. So `WriteWindows.tryTake` lets no part go to either replica. `Primary.holdsUpParts` needs an unconfirmed part, and so does not leave the hung one out. `waited` then counts 30 s against both replicas, though neither owes anything.

## Fix

A wait for room on one replica's link now counts as that replica holding the write up. It is left out after 5 s, so the sound one is never waited for that long.
