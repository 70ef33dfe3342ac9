# B1023: a product whose bill leads only round a loop passes, if a vouched part is on that loop

- Status: mended
- Promises: P137
- Tests: AcceptedFindingsTest

## How it showed

An independent test of the audits found it at a82eeb51. It needs plain use.

DOOR's only line is PAINTED, from a subcontractor that acme vouches for. PAINTED's only line is DOOR. No bill says what it is made of, yet `audit DOOR` and `audit --all` exit with 0. If acme does the painting, both exit with 6. Shown in 3 of 3 runs; the control passes.

## Cause

`BillFaults.finding` spares the product, since "the other parts of that loop are findings". But `Judgement.bought` tests only `gap`, so a vouched part on the loop is none. By the code, a waiver for another fault of that part does the same. Test the loop there too, or do not spare the product in a complete answer.

## Fix

A buyer's word does not accept a part whose own bill leads only round a loop. A waiver does, and the row's status then shows the loop.

Shown by `AcceptedFindingsTest.aBuyersWordDoesNotCloseALoopThatLeadsToNothing`.
