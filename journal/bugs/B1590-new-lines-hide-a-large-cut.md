# B1590: one bill's new lines hide a large cut in another

- Status: mended
- Promises: P210, P158
- Tests: SyncCommandTest

## How it showed

A search for the mistake of B1485 found it at 8402eae0. DOOR loses 12 of the 15 lines of `bom`, while HINGE gains 12 others. `sync` exits with 0.

## Cause

`ShortBillCheck` set all added lines against all removed ones.

## Fix

For a bill that keeps some lines, and so can still pass, only its own new lines count, and parts that move to another bill.
