# B661: an import leaves out what is inside a bought part that `part` lists

- Status: mended
- Promises: P173, P178
- Tests: NewNumbersTest

## How it showed

An independent test of the feeds and imports found it at a82eeb51. It needs plain use.

The list of materials has HINGE, which is bought from a non-member that acme vouches for. A document nests the expired PIN in it. The note says "You make parts with these numbers too", PIN is dropped, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

NewBills.java:79 takes a row in `part` to mean "we make it", though BoughtPartCheck says that it is no such sign. Keep the contents unless the peer has a bill or use of its own for that number; otherwise object.

## Fix

The peer makes a number only if it has a use or a bill of its own for it. Otherwise the contents are kept. Where they can't be, the import needs `--skip-check assemblies`.
