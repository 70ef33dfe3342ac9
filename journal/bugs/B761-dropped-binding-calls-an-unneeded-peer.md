# B761: a binding is dropped, so a query calls a peer that it does not need, and fails with it

- Status: mended
- Promises: P29, P33, P34
- Tests: UnneededCallsTest, PlannerTest, engine/dropped_binding_calls_an_unneeded_peer.py

## How it showed

An independent test of the engine found it at a82eeb51. It needs plain use; an ordinary fault for the failure.

`?- watched(Part), failed_in("wing", Part).` has one watched part, tested at `lab`. Expected 2 tuples. The 500 other parts are sent to the laboratory `far` too. With `far` down, the query waits out its deadline and is incomplete. Shown in 3 of 3 runs; the control (the part as a constant) passes.

## Cause

Generalization.java:74 frees a column that the recursive rule only hands on. It never looks at the other rules, which choose peers by that column. Fix: keep a column that any rule uses before a remote call or arithmetic.

## Fix

A right recursion frees a column only if the rules that end it call no other peer and compute nothing (`UnneededCallsTest`). Otherwise the closure is walked once for each value, which costs work. The standard rules end at home, so their plans are as before.

The case still failed, for a second cause: `BodyOrder.callBefore` moved the call ahead of the scan of `watched`, to make that scan a lookup.
Now a call that leaves the peer is moved only if its callee would free the scan's values anyway, by the rule above.

Moving no such call at all would have been simpler. But `?- part(P), source("K", P, _).` would then scan all parts, where it walks one product. `PlannerTest` has both orders.

## Cost

A scan that is written before any other call that leaves the peer now runs first, as written. If the scanned relation is large, write the call first.
