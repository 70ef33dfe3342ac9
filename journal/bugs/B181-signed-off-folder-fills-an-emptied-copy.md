# B181: a folder that was off when its peer left it filled an emptied copy

- Status: mended
- Promises: P4
- Tests: MovesTest, JoiningTest, operator/dismissed_folder_fills_an_emptied_copy.py

## How it showed
A tester of the fix for [B155](B155-returning-peer-serves-a-left-over-folder.md) saw it once. A peer came back to an earlier node, which had been off and never heard that it had left. The other node's data was deleted, and the owner signed `--former-is-off`.
The earlier folder was served with no warning, without the later writes. This breaks P4.

## Cause
Only a node that hears of a move marks its folder as left over. The placement that brings the peer back no longer lists that node as a former copy.

## Fix
The authority says in the directory when a newcomer was left, if it has held the peer before and was signed off. A copy whose record has met no partner since then marks its folder as left over. Beside an emptied partner it is then in `conflict`, as if it had heard. Beside a full one it catches up.

A first attempt also marked a copy that had lost its record, which `MovesSimulation` showed to stop a healthy peer, at seed 91000583. So a folder whose record is lost, or has no note of a meeting, is still believed.

## Test
`HoldersTest.aFolderThatWasOffWhenItLeftDoesNotFillAnEmptiedPartner` fails without the fix. `JoiningTest.theDirectorySaysWhenANodeThatComesBackWasLeft` checks the authority's side. The tester's run on real nodes was not repeated.

## Cost
**Disk and wire:** a peer's line in the directory may have one more word.

## Attempts to break it
A tester ran the case on real nodes twice, with a machine that was off and signed off. The peer was in `conflict`, and served nothing.
With a machine that had been replaced while it ran, and so was dismissed and never signed off, the fix failed twice. Its folder answered `complete` without an acknowledged write, and that version was given out again.

## A remainder: a machine that was dismissed
The authority counted only nodes that were signed off, but a dismissal changes no record either. It now says when any returning node was left. A machine that returns with a new key is not known to the authority, so the copy itself looks for a former copy that it never met, and that left after its own old key (`Holders.hadAStandIn`).
`JoiningTest.theDirectorySaysWhenANodeThatComesBackWasLeft` and `HoldersTest.norDoesOneThatComesBackWithANewKey` fail without that. `operator/dismissed_folder_fills_an_emptied_copy.py` is the tester's case.

The cost is that a folder which was off and never signed off, and so lacks no write, also counts as left over. Beside an emptied partner it waits for an operator.
A folder was still believed if the placement in force no longer listed it, which is [B219](B219-unlisted-folder-fills-an-emptied-copy.md).

## Attempts to break it again
A tester who did not write the fix for that remainder tried it on real nodes. It held with the returning node as the primary, with a restored owner's folder, after a second placement, and in a return straight after a removal.
It failed three times of three when the machine came back with a new key in place of its old partner, and twice each in two narrower ways; see [B219](B219-unlisted-folder-fills-an-emptied-copy.md).
