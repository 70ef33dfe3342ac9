# B843: Python stays with a silent copy until the query's deadline

- Status: open
- Promises: P212
- Tests: clients/python_stays_with_a_silent_copy.py
- Kind: crash
- Symptom: Python stays with a silent copy until the query's deadline.

## How it showed

An independent test of the clients found it at a82eeb51. It needs an ordinary fault.

The asked node is paused during a query with `deadline=600`. The other copy answers it in 0.1 s, and the command line moves there. Python is still waiting after 45 s. A nightly portfolio would wait for its whole deadline before it starts again. Shown in 3 of 3 runs; the control passes.

## Cause

python/peerlog/_copies.py:56 probes only before the request. After that, only the read timeout of `deadline + 5` applies. Probe during silence, as Watchdog.java does.
