# B65: `backup` waits for ever on a silent node, and a form takes a minute to fail over

- Status: mended
- Promises: P97
- Tests: PeerClientTest

## How it showed

`backup` was still waiting after 100 s. With the first node paused, a form with a deadline of 10 s took 63 s.

## Cause

Only queries had a watchdog.

## Fix

Every read has it. A node that is silent and does not answer a probe is left at once if there is another to ask, and otherwise after 30 s. A reply
that has begun is also given up after five minutes without a byte.

## Test

`PeerClientTest.anyReadMovesOnFromASilentNode` timed out without the fix. Silence in mid-file is tested only by the case, which passes.

## Cost

A read that takes over half a second brings probes of `/healthz`.

## Attempts to break it

A reviewer who did not write the fix paused each node in turn under `why`, which answered within six seconds. Two faults lay in the later rule that a 404 moves on to the other copy.
A true 404, such as a row that has no proof, was asked again there, and was lost if that copy was down. And a peer was called unknown if its first address was down and its second
no longer held it. Now only "this node has no copy of that peer" moves on, and it is final only if every address says so. `PeerClientTest.whatACopyDoesNotFindIsNotSoughtAtTheOther` and
`aPeerIsNotCalledUnknownWhileOneOfItsAddressesGivesNoAnswer` failed before that. Writes never move on.
