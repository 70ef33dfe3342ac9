# B842: Python's `load` and `sync` wait an hour for a primary that has fallen silent

- Status: mended
- Promises: P214
- Tests: clients/python_load_hangs_on_a_silent_primary.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The primary is paused during a load, as when its machine loses power. Python is still waiting after 75 s, and its timeout is 3,600 s. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_copies.py had only httpx's timeout, of an hour. This is B65, for Python.

## Fix

While a write is awaited, its node is probed every second. After 30 s with no answer the socket is shut, and `UnavailableError` is raised. A slow write at a node that answers goes on.
httpx can't cancel a request, so each request borrows a client with one connection, whose socket is known. Leaving the request on a thread was rejected: it would go on sending after the caller had been told that it failed. It costs a thread for each request in progress. python/tests/test_copies.py shows it too.
