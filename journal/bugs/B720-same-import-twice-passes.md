# B720: importing the same document twice turns a finding into a pass

- Status: mended
- Promises: P9
- Tests: SourcesTest, RandomSourcesTest

## How it showed

An independent review of the ways to write facts found it at a82eeb51. It needs plain use.

GEARBOX is listed under a site certificate, with no bill. DOOR's document gives it an empty entry, as generators do. The import says that an audit will report it, and it does. Import the same file again: GEARBOX goes into `raw`, and DOOR passes. Shown in 3 of 3 runs; the control passes.

## Cause

NewBills.java:96 spares a listed part unless `cameFromADocument`, which the first import's own line makes true. Record who listed the part.

## Fix

`imported` records which rows of `part` the files do not give, and the guess from the last write is deleted. A sync that lists the part takes it out of `raw`, so both orders agree. See [the decision](../sources-of-rows.md).
