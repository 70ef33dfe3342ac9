# B843: Python stays with a silent copy until the query's deadline

- Status: mended
- Promises: P212
- Tests: clients/python_stays_with_a_silent_copy.py

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The asked node is paused during a query with `deadline=600`. The other copy answers it in 0.1 s, and the command line moves there. Python is still waiting after 45 s. A nightly portfolio would wait for its whole deadline before it starts again. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_copies.py probed a node only before the request.

## Fix

The watch of B842 probes the asked node every second. If it does not answer and another copy does, the request is broken off, and the others are asked. The silent node gets a second turn, in case they can't serve. python/tests/test_copies.py shows it too.
