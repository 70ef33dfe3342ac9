# B217: a removed peer that comes back waits for keys that left it long before

Status: open

## How it showed

A tester who attacked the fixes of B174 and B211 found it on real nodes, with no fault. A peer that had once moved, or whose node had changed its key, was removed and admitted again. It answered 503 for as long as the tester waited. Nothing is lost. This breaks P38, P47 of [the promises](../../docs/promise-list.md).

## Cause

By the code, a returning copy forgets which former copies had been settled before the removal, and since B211 only the last two keys count as removed with their peer.

## Fix

None has been tried yet. The earlier record's settled time could be carried across the removal.

## Test

Both cases are expected to fail.

## Cost

None so far.
