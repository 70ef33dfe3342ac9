# B810: `rules upgrade` takes a member's own `standard` or `product` for the new standard relation

- Status: mended
- Promises: P152, P199
- Tests: RulesUpgradeTest

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs plain use.

A member with 0.1.0's rules lists every standard it has met in its own `.decl standard(name: text).` After the upgrade, a part with only ISO9001 passes. With an own `.decl product(id: text).` of spares, `audit --all` passes though an assembly has no certificate. Shown in 3 of 3 runs; the control passes.

## Cause

StandardUpgrade.java:113 looks for clashing names only among statements that the newest rules lack, so an identical declaration is no conflict. Look at all that the base lacks.

## Fix

A name clashes if the member has any statement for it that its release lacks, and the newest release begins or ceases to use it.
