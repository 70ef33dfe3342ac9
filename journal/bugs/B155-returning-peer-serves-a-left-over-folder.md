# B155: a removed peer came back to an earlier node's facts and tokens

- Status: mended
- Promises: P1, P14, P81
- Tests: CopiesTest, JoiningTest, SimulationTest

## How it showed
A tester of the operator's tools found it. A peer left a node, took writes, was removed, and was placed on that node and a new one. It served the left-over folder, and a revoked owner's token wrote again.

## Cause
A peer that returns has a new number, so its nodes ignored their records. The authority checked the tokens only if the replica was one of the last two nodes.

## Fix
- A folder that a node gave up stays left over, whatever the peer's number. A node that the peer does not come back to marks its folder so, and hands over as in [B154](B154-move-beside-an-old-disk.md).
- The authority refuses a return to neither of the last two nodes, unless tokens are dropped. If it names an earlier node, which may never have heard that it had left, the owner must also vouch for that node's folder.
- A node that a returning peer adds is a newcomer, as after any move.

## Test
`CopiesTest.aFolderThatWasGivenUpIsNotServedWhenARemovedPeerComesBackToIt` and `aRemovedPeerDoesNotComeBackOnABackupWithoutWhatItsFormerCopyHad`, `JoiningTest.aRemovedPeerDoesNotComeBackToAnEarlierNodesFactsOrTokensUnawares`,
and `MovesSimulation` with `RETURNS`. Each fails with the fix taken out. Three tests of `JoiningTest` that bring a peer back on two new nodes now drop its tokens.

## Cost
A return on two other nodes needs `--drop-tokens`, and on an earlier node also `--survivor-is-complete`, even if its folder was deleted. Nothing is checked for a peer that 534a749 removed, of which the authority has no placement.

## Attempts to break it
A tester who did not write the fix reran the first case, and the authority refused the return. A return with the earlier node as the primary and one of the last two as the replica had every write, and refused the revoked token. In one run the earlier node had never heard that it had left, the last node's folder was deleted, and the owner signed `--former-is-off`. The earlier folder was then served with no warning, and the token stayed revoked.
