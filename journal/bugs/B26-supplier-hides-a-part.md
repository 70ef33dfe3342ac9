# B26: a middle supplier's rules hide an honest maker's expired part, and the audit is green

- Status: mended
- Promises: P72
- Tests: FormsTest, FormsModelTest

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

The origin's site holds about 1,700 bytes for each part, where it held 120, since the parts now wait there for their makers' answers. With 512 MiB of heap, the largest `upstream` that completed fell from 450,000 parts to 80,000
([figures](../dossiers.md#earlier-figures)). Joining the lines to the evidence with no table between them was tried, and took more. To win it back, the engine would have to count a maker's answers without keeping them at the origin.

A maker of assemblies that does not export `component` now makes the audit incomplete, and its assemblies are findings.

## Attempts to break it

A reviewer who did not write the fix played the middle supplier of a chain of four members, on real nodes. Its rules dropped the recursion of `source`, dropped its own line, filtered out one part, named itself as another's maker,
gave two bases, gave `bill and raw` and passed nothing on, gave only a line to itself, and put numbers, dates and query text in its lines. The first two were repeated with every member on the rules of 534a749. Each gave a finding, and none a green audit.

An honest maker that exports `component` only to its buyer now makes the audit incomplete, with `denied`. One that exports it to the origin passes. SECURITY.md now says so. The reviewer also measured the memory, as under Cost.
