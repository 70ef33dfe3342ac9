# B761: a binding is dropped, so a query calls a peer that it does not need, and fails with it

- Status: open
- Promises: P29, P33, P34
- Tests: engine/dropped_binding_calls_an_unneeded_peer.py
- Kind: operations
- Symptom: A binding is dropped, so a query calls a peer that it does not need, and fails with it.

## How it showed

An independent test of the engine found it at a82eeb51. It needs plain use; an ordinary fault for the failure.

`?- watched(Part), failed_in("wing", Part).` has one watched part, tested at `lab`. Expected 2 tuples. The 500 other parts are sent to the laboratory `far` too. With `far` down, the query waits out its deadline and is incomplete. Shown in 3 of 3 runs; the control (the part as a constant) passes.

## Cause

Generalization.java:74 frees a column that the recursive rule only hands on. It never looks at the other rules, which choose peers by that column. Fix: keep a column that any rule uses before a remote call or arithmetic.

## Fix

In part. A right recursion frees a column only if the rules that end it call no other peer and compute nothing (`UnneededCallsTest`). Otherwise the closure is walked once for each value, which costs work. The standard rules end at home, so their plans are as before.

The case still fails, and its list is stored. By reading, `BodyOrder.callBefore` moves the call ahead of that scan, though the call leaves the peer. It should move only a call that stays at home.
