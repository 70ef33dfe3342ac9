# B915: one revoked material makes the portfolio quadratic, so it misses its deadline

- Status: mended
- Promises: P50, P106, P144
- Tests: FormWorkTest

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

20 products stand on 12 tiers of 10,000 shared assemblies, the last made of one alloy. The portfolio takes 0.6 s. Once the alloy is revoked, it ends with `deadline` and no row, even after 50 s. A tenth of the size takes 0.6 s. Shown in 3 of 3 runs; the control passes.

## Cause

`Products.addAbove` starts a separate climb from each use of the finding, and Containment.java:81 keeps a result only for the climb's start, which its siblings never meet. Climb once from all of a supply's uses, or pass the products' sets down once, by strongly connected components.

## Fix

`Containment` climbs once from all of a supply's uses. After a long climb it spends about as much again on keeping the products of parts that several climbs have met.

Shown by `FormWorkTest.aPortfolioClimbsOnceFromAMaterialThatEveryAssemblyShares`.
