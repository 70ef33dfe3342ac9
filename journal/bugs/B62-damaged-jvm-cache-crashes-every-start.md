# B62: a damaged JVM cache crashes every start

Status: open

## How it showed

With one zeroed page in the cache that nodes make by themselves, 15 of 15 starts ended with SIGSEGV. This breaks P38 of [the promises](../../docs/promise-list.md).

## Cause

The launcher renames the cache with no sync, and uses it with no check.

## Fix

None has been made. The next thing to try: sync it, and have the JVM verify it.

## Test

`acceptance/cases/run.py B62` runs `transport/damaged_jvm_cache_crashes_every_start.py`, which CI expects to fail.
