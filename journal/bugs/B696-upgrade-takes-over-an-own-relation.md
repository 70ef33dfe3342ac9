# B696: `rules upgrade` takes over a member's table of the same name

- Status: mended
- Promises: P105
- Tests: RulesUpgradeTest

## How it showed

An independent test of a week of audits found it at a82eeb51. It needs plain use.

A member on 0.1.0 lists every known standard in its own `standard(name: text)`. The upgrade is not refused, and all are now accepted: a part with only ISO 14001 passes. Shown in 3 of 3 runs; the control passes.

## Cause

StandardUpgrade.java:114 skips statements that the new release also has, before it looks for clashes. Each new table is open to this. Refuse any name that the base lacks.

## Fix

A name clashes if the member has any statement for it that its release lacks, and the newest release begins or ceases to use it.
