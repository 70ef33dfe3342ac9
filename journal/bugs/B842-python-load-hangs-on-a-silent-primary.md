# B842: Python's `load` and `sync` wait an hour for a primary that has fallen silent

- Status: open
- Promises: P214
- Tests: clients/python_load_hangs_on_a_silent_primary.py
- Kind: crash
- Symptom: Python's `load` and `sync` wait an hour for a primary that has fallen silent.

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The primary is paused during a load, as when its machine loses power. Python is still waiting after 75 s, and its timeout is 3,600 s. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_copies.py:99 has only httpx's timeout, and does not probe the node meanwhile, as Copies.java:306 does. Also, `_primary()` returns a node whose `/status` has just timed out, by the replica's placement. This is B65, for Python.
