# B233: a primary that moved back to a folder which 534a749 had left never served

- Status: mended
- Promises: P38, P47
- Tests: MovesTest

## How it showed

A tester moved a primary away under 534a749, upgraded all nodes, and moved it back to its old folder. Writes got 503. Nothing was lost. This breaks P38, P47 of [the promises](../../acceptance/promises.md).

## Cause

That release kept no record, so the folder did not know that the peer had been elsewhere. It refused the replica's later entries, which it had not written.

## Fix

A newcomer that has a store and no record believes its replica until it has served, as any new primary does.
It is not marked as left over, since a healthy copy that has lost its record looks the same ([B181](B181-signed-off-folder-fills-an-emptied-copy.md)). So by the code it is still believed beside an emptied partner, once the owner has signed the others off.

## Test

`HoldersTest.soDoesOneThatComesBackToAFolderWithNoRecord` fails without the fix. The tester's run with both releases was repeated once, and passed.

## Cost

A primary that came in the last move, and then loses its record, believes its replica at that one start.

## Attempts to break it

A tester who did not write the fix repeated the run with both releases once on real nodes, and the primary served. The tester also moved a primary back to its old folder under writes, within one release, and no write was lost. A replica that lies to such a primary was not tried.
