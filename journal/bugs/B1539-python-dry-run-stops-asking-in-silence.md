# B1539: Python's dry run does not say that it checked only 10,000 bought parts

- Status: mended
- Promises: P162, P171
- Tests: clients/python_dry_run_stops_asking_in_silence.py

## How it showed

An independent test of the feeds found it at 8402eae0. A part that its maker does not list follows 10,000 listed ones, and `warnings` is empty. After 9,999 it is named.

## Cause

`Peer._upload` ignores the reply's `more_bought_parts`, which the console reads.

## Fix

It warns that some parts were not asked about, and names the command that asks about more.
