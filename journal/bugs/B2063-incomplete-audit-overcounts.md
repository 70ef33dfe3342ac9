# B2063: an incomplete audit claims more findings than the complete one has

- Status: mended
- Promises: P106
- Tests: ConsolePortfolioIT

## How it showed

With two of the demo's nodes stopped, the banner said "at least 93 not certified". The complete audit had 11.

## Cause

A part whose maker can't be read is a finding, and the verdict counts it. "At least" is true only of the settled ones.

## Fix

The banner, the tree, the table of products, Where used and `peerlog query --form` count settled rows. The banner also says how many more are in doubt.
Where-used has no column `Settled`, and a new column would make an earlier `verify` disown its records. There the part itself and "contains the part" are settled.
