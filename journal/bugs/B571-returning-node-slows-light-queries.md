# B571: a node that has just come back slows or refuses light queries

- Status: open
- Promises: P48, P52
- Tests: promise-check/three-copies
- Kind: overload
- Symptom: Even under a light load, a query that uses a one-core node which is just starting can take over 3 s, and a node that has just woken from a pause can give 429.
- Workaround: Allow deadlines of 10 s or more, and honour `Retry-After`.

## How it showed

In `three-copies` with seed 950002, and `big-nights` with 950008. Five queries took 3.04 to 3.21 s. Each was asked 3 to 7 s after a killed node was started, and before all its copies served.
One more was refused at a node that had woken 0.2 s earlier. The seed does not fix the timing, so the scenario shows this only in some runs.

## Cause

Not traced. Four of the slow queries took one attempt, so they did not fail over; the fifth does not say. We suppose that they used the new JVM though the other copy was free.
