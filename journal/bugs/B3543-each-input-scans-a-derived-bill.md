# B3543: with a derived bill, a load of inputs takes time with the square of its size

- Status: mended
- Promises: P160
- Tests: forms/each_input_scans_a_derived_bill.py

## How it showed

An independent test of the fixes found it at 3115d42b. **It is a regression:** the case passes on 0.4.0. No promise gives a time for a load.

The rules end with `bom(A, C, S, Q) :- erp(A, C, S, Q), Q > 0.`, and `erp` has three lines for each input. One run each:

| inputs | 0.4.0 | now | now, with `.index erp(c)` |
|---|---|---|---|
| 2,000 | 0.07 s | 3.9 s | |
| 4,000 | 0.1 s | 11.4 s | 0.4 s |
| 8,000 | 0.15 s | 53 s | 0.5 s |

By that rate, 100,000 would take over two hours. The reply has no word of an index.
With 2,000 declarations stored, a change of the rules took 3.2 s, where it took 0.14 s, so `rules upgrade` should meet it too. The load of those declarations takes 3 s in both releases.

## Cause

From reading the code: `RespeltParts.judgeInputs` calls `KnownParts.reach` for each distinct input. That asks the rules for `bom` by its second column, in `PeerState.valuesBeside`, and each such question scans `erp`. `TraceSubjects.forEach` does so for every stored subject when the rules change.

## Fix

`DerivedColumn` counts the questions that read far more rows than they give. After 32 of them it lists the relation once, for the rest of the write. The list is charged to the request. Rules whose modes forbid a list are still asked for each value.
