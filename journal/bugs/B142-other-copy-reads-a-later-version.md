# B142: a retry at a peer's other copy reads a later version than the first copy had read

Status: mended

This is the part of [B22](B22-retry-reads-a-later-version.md) that its first fix left, and that can be mended. That file has the design, its cost, and what remains.

## How it showed

One copy read a fact, and its report was held up. The fact was removed, that copy was killed, and the answer was complete without the fact.

## Cause

Only the copy that had read a version knew of it.

## Fix

Before a write, each copy tells the other which open queries have read it, and both keep their present version for those.

## Test

`engine/other_copy_reads_a_later_version.py` and `CopiesTest.aQueryThatHasReadOneCopyGetsTheSameVersionAtTheOther` failed without the fix.

## Cost

See B22.

## Attempts to break it

A reviewer who did not write the fix found no reader left over in the 1,000 seeds that [B126](B126-kept-versions-outlive-their-query.md) describes. The change to `PinningTest` keeps every assertion, and only restores its premise.
Read, and not tried: a replica's host can put the primary in conflict, and then name an old version for a query whose id it has seen. SECURITY.md already grants it that. Ids are random, so no version can be planted beforehand.
