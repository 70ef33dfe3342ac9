# B854: Python's dry run does not ask the makers

- Status: mended
- Promises: P213
- Tests: clients/python_dry_run_asks_no_maker.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

A bill buys `W1RE` from a member that lists `WIRE`. With an owner's token, `peerlog sync --dry-run` warns of it, and `sync(…, dry_run=True)` gives `warnings=[]`. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_upload.py:35 drops the reply's `maker_queries`, which the command and the console ask. It drops `more_warnings` too, so a list that was cut looks whole.

## Fix

A dry run asks the reply's queries of the makers, and says how many warnings were left out.
