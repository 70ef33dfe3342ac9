# B165: the process at a node's old address went on serving

- Status: mended
- Promises: P14, P47
- Tests: ChangingMembersTest, LastRunTest, caveats/node_runs_twice.py

## How it showed
A tester of the operator's tools found it. A node's folder was copied to a new address, and started there before the old process was stopped. The old one gave complete answers that lacked acknowledged writes.

## Cause
A process took itself to be listed if its key was, at whatever address.

## Fix
A process stops its copies once a directory gives its node another address than the one that it started with.

## Test
`ChangingMembersTest.aProcessServesNoPeerOnceItsNodeHasAnotherAddress` fails with the fix taken out.

## Cost
A node serves nothing from the arrival of that directory until its restart. The other copy answers meanwhile.

Both processes have one key, so no node can tell them apart, and writes do not wait for the old one. Until it hears of the directory, it answers its own clients as any clone of a running node would. So it must still be stopped first, which [a start checks where it can](B603-node-runs-twice.md).

## Attempts to break it
A tester who did not write the fix reran the first case, and saw no stale answer. The tester also changed the primary's address in place, under load. The old process answered 404 and the replica served. After the restart writes resumed, and no complete answer lacked an acknowledged write.
