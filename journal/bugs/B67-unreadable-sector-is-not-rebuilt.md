# B67: an unreadable sector stops a copy, which is never rebuilt

Status: open

## How it showed

With EIO on one sector of one table, the first query stopped the copy, and a restart led to the same. This breaks P39 of [the promises](../../docs/promise-list.md).

## Cause

`TableCheck` ignores the error, and `StoreHealth` does not count it as damage.

## Fix

None has been made. The next thing to try: count a failed read of a table as damage, with a limit on rebuilds.

## Test

`acceptance/cases/run.py B67` runs `storage/unreadable_sector_is_not_rebuilt.py`, which CI expects to fail.
