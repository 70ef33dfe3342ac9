# B763: a stored relation that needs a scan is applied after the calls that it should feed

- Status: mended
- Promises: P29, P65
- Tests: engine/stored_relation_is_applied_late.py, UnneededCallsTest

## How it showed

An independent test of the engine found it at a82eeb51. It needs plain use.

`?- part@Maker(Part), quote@market(Part, Cents), supplier(Maker).` calls `quote` first, with nothing given, and is `denied`. Without the mode it ships 40,004 tuples, not 4. `bom(…, Maker), part@Maker(Part), vendor(_, Maker)` calls a non-member that `vendor` drops, and is `unknown_peer`. Shown in 3 of 3 runs; the control (the stored atom written first) passes.

## Cause

BodyOrder.java:106 and :186 move a scan forward only if it feeds the chosen call directly. Fix: also when it makes an earlier call safe, or tests the call's peer.

## Fix

Before a literal that leaves the peer, `BodyOrder` places what is local and names the peer of a call written earlier, and then stored facts that mention the call's peer.

Moving every scan forward was rejected by argument. A scan runs once for each binding, so before a call that drops most bindings, or that would have made it a lookup, it is quadratic, and no order of writing could undo that.
