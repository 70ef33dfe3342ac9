# B124: the second opening of a store that has lost CURRENT deletes its tables

- Status: mended
- Promises: P1, P41
- Tests: LogDamageTest

## How it showed

With `CURRENT` deleted, the first opening was refused as corrupt. The second succeeded at version 0, and deleted every table. A node opens such a store twice if it is killed before it has set it aside, or if an operator puts it back.

## Cause

RocksDB took the folder for a new one, and wrote an empty manifest and `CURRENT` before it noticed the logs and refused.

## Fix

`LogCheck` refuses a folder that has logs or tables but no `CURRENT`, before RocksDB sees it.

## Test

`LogDamageTest.aStoreThatHasLostCurrentIsRefusedAtEveryStartAndKeepsItsTables` showed the above without the fix. The reviewer who found this also wrote the fix.

## Cost

None.

## Attempts to break it

A reviewer who did not write the fix tried a sibling in the store's own tests: about 1,400 stores with a flipped or cut manifest were opened, set aside if refused, and opened again as at a start.
No refusal changed the length of a table or log, and no refused store opened later with facts missing. The one hole that this found is in [B2](B2-zeroed-page-left-a-hole.md). A missing `CURRENT` was tried only by the test above.
