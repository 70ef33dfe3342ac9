# B850: Python's `sync` raises errors that are no `PeerlogError`, for input that the command takes

- Status: mended
- Promises: P213, P214
- Tests: clients/python_raises_foreign_errors.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs plain use.

A pipe gives h11's `LocalProtocolError`. A column of flags that the node ignores gives `TypeError` after `convert_dtypes()`. An ignored column of times with a zone gives `ValueError`. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_upload.py:52 hands the pipe to httpx, which takes its length from `fstat`, as 0. Copy it first, as LocalFiles.java does. Line 65 misses `numpy.bool_`, and refuses values before the node has said whether their column matters.

## Fix

A pipe is copied first. Values of other types are sent as text, and the node judges them if it reads their column.
