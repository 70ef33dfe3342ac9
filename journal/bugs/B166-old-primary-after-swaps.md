# B166: one old disk at the primary needed an operator, if the other node had written last

- Status: mended
- Promises: P37, P38, P40
- Tests: MovesTest

## How it showed
A tester of the operator's tools found it. The roles were swapped for a write, and swapped back. The primary then started on an old disk, and refused its replica's log for lack of proof. Nothing was lost.

## Cause
A primary believes its replica if its own log ends in another node's write. An old disk hid that it did.

## Fix
The copy's record, outside the data folder, says so too. It counts only while the copy is not serving, and only until its next write.

## Test
`HoldersTest.aPrimaryOnAnOldDiskTakesWhatItsReplicaWroteAsThePrimary` fails with the fix taken out.

## Cost
One more save of the record when the writer changes, and one MAC for each confirmation. A primary that comes back to a folder with no such record, as one that 534a749 left behind, still needs the runbook.

## Attempts to break it
A tester who did not write the fix reran the first case on real nodes, and it passed. No other case was tried.
