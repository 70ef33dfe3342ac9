# B54: defaults escape the limit on a fact

Status: open

## How it showed

Rules that added 40 columns with long defaults to 2,000 facts ended the node with OutOfMemoryError. A default of 15 bytes took one fact over 32 KiB, and it could then be neither read nor removed. This breaks P54, P66, P67 of [the promises](../../docs/promise-list.md).

## Cause

`Preparer` does not check defaults against the limit, and `Catalog` widens a whole page at once.

## Fix

None has been made. The next thing to try: refuse a declaration whose defaults would take a fact over the limit.

## Test

`acceptance/cases/run.py B54` runs `storage/default_kills_the_node.py` and `storage/default_makes_facts_too_long.py`, which CI expects to fail.
