# B1334: Python's `sync` can't remove a line that a document gave

- Status: mended
- Promises: P213
- Tests: clients/python_sync_cannot_force.py

## How it showed

An independent test of the clients found it at cc548139. `sync(..., force=True)` raises `TypeError`, though Python promises the command's options.

## Cause

The option was never passed on.

## Fix

`sync` and `load` take `force`, and a refusal that needs it says so.
