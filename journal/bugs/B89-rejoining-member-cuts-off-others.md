# B89: a member that rejoined with a new owner's key took other members out of service

- Status: mended
- Promises: P93
- Tests: JoiningTest

## How it showed
Its former nodes refused the whole directory, and their other peers could make no new link.

## Cause
The authority forgot a removed peer's owner, while nodes remember it for ever.

## Fix
The authority keeps each removed peer's last placement in `removed/`, and holds a returning peer to it: another key needs `--new-owner`, and an older placement is refused. Peers that were removed under 534a749 are not remembered.

## Test
`JoiningTest.aRemovedPeerComesBackWithAnotherOwnerOnlyIfTheAdministratorSaysSo` failed without the fix. The case `operator/rejoining_member_cuts_off_its_former_host` passes.

## Cost
One file for each removed peer.

## Attempts to break it
A reviewer who did not write the fix read it, and reran the first case together with the fixes to replication. It passed. A peer's return also brought back dropped tokens, which is mended under B78.
