# B186: the client gave up on the only live copy

- Status: mended
- Promises: P34, P97
- Tests: PeerClientTest

## How it showed

A tester of the clients found it on real nodes. With the replica down and the primary paused for 7 s, `query` failed after 3 s of its 30. With the primary's address alone it completed. This breaks P34, P97 of [the promises](../../acceptance/promises.md).

## Cause

A silent node was left as soon as another address existed, and each address had one turn.

## Fix

A silent node is left only for one that responds, and it gets a second turn in case that one can't serve (`Turns`). Queries and all other reads share this rule.

## Test

The two tests of a paused node in `PeerClientTest` fail without the fix. The tester's script passes.

## Cost

One more probe before a client moves to the other copy.

## Attempts to break it

A tester who did not write the fix ran the command line against real nodes. A query completed with the primary paused, with both copies paused and either one resumed first, and with the primary paused while the replica was dead or restarting.
An answer of 960,000 rows was whole, with no row repeated, when the primary was paused 2 s after the command began, with the replica alive and with it dead. With both paused for 14 s, a deadline of 3 s ended in failure after 9 s.

A backup succeeded with the primary paused and the replica alive or dead. **It failed in 3 of 5 tries while the replica was restarting.** The client asked the paused primary a second time, and was told "this copy is already being backed up", though its own first request was the only other. With the primary's address alone it succeeded.

## A backup's second turn

A tester who did not write the fix saw a resumed node refuse a backup, since it had just begun the one that the same client had given up. A backup now waits up to 5 s for the one before it. `RoutesTest.aBackupWaitsAMomentForTheOneBeforeIt` failed first.
A store that takes longer than that to check still refuses, and says to try again.

## Attempts to break the second repair

Another tester reran the case with the restarting replica, and all four backups succeeded. Three backups of 48 MB at once all gave a sound archive, and so did one that waited for a client which hung up, and one after 200 waiting clients had hung up.
Behind a stalled backup, the refusal came after 5.0 s. A node with a stalled backup and a waiting one stopped within 5.7 s of SIGTERM, and logged the stalled one's interruption as an error.
