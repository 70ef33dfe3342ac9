# B148: small rules that are often replaced get queries refused

- Status: mended
- Promises: P50, P52
- Tests: ReplacedRulesTest

## How it showed

`FaultsIT` failed once [B58](B58-replaced-programs-fill-the-heap.md)'s fix was in. While two nodes were paused, a third took the memory of ten requests of a light load, and one query ended with `limit`.

## Cause

Replaced rules were charged for the most that their plans could take, which is over 2 MiB even for one line. That workload replaces rules all the time, and a query that waits holds those of every peer that it has reached.
This was read from the log and the code; the charges at that moment were not measured.

## Fix

They are charged for the plans that they have. A query pays for a plan that it makes, and the charge is brought up to date whenever a query takes or lets go of those rules.

## Test

`ReplacedRulesTest.smallRulesThatAreOftenReplacedEndNoQuery` failed without the fix. `plansThatOneHolderLeavesBehindAreCharged` holds the other side.
The three earlier tests there now give their rules all the plans that they may have, so their sizes are as they were.

## Cost

None was measured.

## Attempts to break it

A tester who did not write the fix replaced the standard rules 379 times at two peers, on real nodes with 256 MiB of heap, while 200 queries that had reached those peers waited for a paused one. No query was refused or ended with `limit`, and 200 light queries beside them were complete.
