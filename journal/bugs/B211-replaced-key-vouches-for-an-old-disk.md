# B211: a replaced key could make a peer serve an old disk

- Status: mended
- Promises: P4
- Tests: MovesTest, JoiningTest, operator/replaced_key_vouches_for_an_old_disk.py

## How it showed
A tester of the fix for [B174](B174-returning-peer-never-serves.md) found this regression. The replica's machine is replaced, and the primary's `data/` goes back to before an acknowledged write. Whoever has the old key says in a farewell that it never held a write.
Both copies then answered `complete` without that write, though the owner had signed nothing off. This breaks P4.

## Cause
`Replicator.departed` believed how far any unlisted key said that it had come. But a key is replaced when it may have been stolen.

## Fix
Such a key can now warn that a disk is old, and the copies' status repeats that. It can't vouch that a disk is current. Only a key that left the directory because its peer was removed is still believed, since the authority let that node go on serving the peer.

Nodes learn those keys from the directory's line for the peer's removal (`Moves.removedKeys`). The authority drops that line once the peer is back and one of its two keys is out for any other reason.

## Test
`HoldersTest.aReplacedKeyCannotVouchForAnOldDisk` fails without the fix. `JoiningTest.andNotOneThatWasReplacedSince` checks the authority's side, and `operator/replaced_key_vouches_for_an_old_disk.py` is the tester's case.
In `SimulationTest.norIfAReplacedKeyLies` the replaced machines lie, and the owner may have to sign. It runs with each kind of owner, with old disks, and with a peer that returns. In the other runs of `MovesSimulation` they are honest, and are marked as removed with their peer, so those runs demand what they did before of that path.

## Cost
The outage of [B212](B212-replacement-beside-a-restart-waits.md), which is the lesser harm. No format changes.
A node that was removed with its peer can still tell this lie, as a former copy that is still a member can. We ran that in `HoldersTest`'s pair, and the old disk was served.
It breaks no promise, since it needs both an old disk and a lie by one of the peer's last two hosts. A primary's host is trusted, and [SECURITY.md](../../SECURITY.md#what-a-replicas-host-can-do) says that a replica's host can confirm writes that it has not stored, and forge the past of a primary that has lost data. That host could have told the same lie the day before the removal.

## Attempts to break it

A tester replaced a running primary and then a running replica on real nodes, and the peer served each time with every write and token.
The fix left a removed peer waiting for its owner, with no fault, if it came back after an earlier move or an earlier removal. Its earlier node ran and was dismissed, but only the last two keys count as removed with the peer. The first form showed twice and the second once.
