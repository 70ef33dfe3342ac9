# B26: a middle supplier's rules hide an honest maker's expired part, and the audit is green

Status: mended

## How it showed

A supplier deleted the recursive rule of `source`. The audit was complete and every row was `certified`, though an honest maker's pump below it had an expired seal.

## Cause

The origin took the set of parts from `source` alone, and believed `bill` without seeing a line of it.

## Fix

For each part whose evidence says that it has a bill, the origin asks that part's maker for `component`, and counts the answers. The part is a finding if a line has no row, if there is no line, or if the lines did not all come.
The check is made at the origin, from relations that the earlier standard rules export, so no member has to change its rules.

## Test

`FormsTest.aSupplierThatHidesALineOfAnotherMakersBillCausesAFinding` and `aMakerThatClaimsABillMustShowIt` both saw `certified` without the fix. `FormsModelTest` checks all four forms against a plain model on random consortia:
33 of its first 120 seeds failed before these fixes, and 1,000 seeds pass after them. The case `supplier_hides_honest_makers_part.py` passes unchanged.

## Cost

This is the cost of B26, B27, B30, B32 and B41 together, for a product of 899 parts at 20 peers on two nodes that shared three cores of a busy machine. Each time is the median of 150 askings by one client, after 150 to warm up, in one run.

| form | tuples shipped | facts read | milliseconds |
|---|---|---|---|
| `upstream` at 534a749 | 2,036 | 4,829 | 17.9 |
| `upstream` now | 12,182 | 15,895 | 29.6 |
| `quantities` at 534a749 | 9,540 | 5,745 | 21.5 |
| `quantities` now | 16,948 | 13,683 | 33.3 |

So the form no longer keeps within twice the facts needed. Its CPU was not measured, but it was at its bound of 1.5 times the main job's before. It also takes two more round trips from the origin after the last part is reached. The plain audit query is not affected.

A maker of assemblies that does not export `component` now makes the audit incomplete, and its assemblies are findings.
