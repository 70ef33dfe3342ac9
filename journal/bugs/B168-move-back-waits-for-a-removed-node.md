# B168: a move back to an earlier node stopped writes until the owner signed again

- Status: mended
- Promises: P47, P93
- Tests: MovesTest

## How it showed
A tester of the operator's tools found it, with no fault. A copy moved back to a node that still remembered a machine which had since confirmed its stop, and been removed. Writes waited for that machine. Nothing was lost.

## Cause
The copies merged their lists of machines, though the one that came back had a list from before it left.

## Fix
The copy that stayed leaves such a machine out, and tells its partner that it has stopped. It does so only if it does not list that machine itself, and the placement says that it left before this copy's last settled placement.

## Test
`HoldersTest.aCopyThatComesBackDoesNotWaitForAMachineThatWasSettledMeanwhile` failed first, in both roles.

## Cost
None. A machine that the placement no longer lists, or a node that never heard that it had left, still needs `--former-is-off`.

## Attempts to break it
A tester who did not write the fix reran the first case on real nodes, and writes resumed. A replica that was moved back and forth three times between two nodes took writes after each move, and lost none.
