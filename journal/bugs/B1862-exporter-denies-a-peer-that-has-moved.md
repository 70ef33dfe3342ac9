# B1862: an exporter denies a peer that has just moved

- Status: mended
- Promises: P34
- Tests: MovedCopyTest

## How it showed

A reading of the fix of B624 left it as a lead. It was reproduced at fae2f5a7 on real engines in one process, and not on real nodes.
B calls C, which passes the call on to D. D exports to both, but has not heard that B has moved. The query ends with `denied`.

The lead named the query's origin. That form does not show: a node that does not know where the origin lives says so before it reads anything.

## Cause

`Exports.refusalOfAddress` gave one refusal for a peer that may not read, and for one that is not where this node's directory has it.

## Fix

The second is now the fault `Outdated`, which 0.2.0 knows too. The origin tries again, and turns to the exporter's other copy if that keeps happening. Nothing is sent to the address.
