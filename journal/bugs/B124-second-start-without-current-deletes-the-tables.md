# B124: the second opening of a store that has lost CURRENT deletes its tables

Status: mended

## How it showed

With `CURRENT` deleted, the first opening was refused as corrupt. The second succeeded at version 0, and deleted every table. A node opens such a store twice if it is killed before it has set it aside, or if an operator puts it back.

## Cause

RocksDB took the folder for a new one, and wrote an empty manifest and `CURRENT` before it noticed the logs and refused.

## Fix

`LogCheck` refuses a folder that has logs or tables but no `CURRENT`, before RocksDB sees it.

## Test

`LogDamageTest.aStoreThatHasLostCurrentIsRefusedAtEveryStartAndKeepsItsTables` showed the above without the fix. The reviewer who found this also wrote the fix, and nobody else has tried to break it.

## Cost

None.
