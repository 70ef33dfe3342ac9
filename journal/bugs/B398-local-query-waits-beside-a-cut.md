# B398: with three copies, a local query waits while its node is cut off from another

- Status: open
- Promises: P34, P52
- Tests: promise-check/three-copies
- Kind: operations
- Symptom: With three copies, while a node is cut off from even one other, a query there that needs only its own peer can get 429 after a second, or end with `deadline`. That happens at the primary too.
- Workaround: Allow a deadline of several seconds, or ask at another copy.

## How it showed

In every run of the promise check's `three-copies` whose violations we read, as with seeds 5206, 920105 and 920106. The last two had 27 such refusals, 15 of them at the peer's primary. No row was wrong.

## Cause

Not traced. `expected.py` puts these down to B110, B111 and B118, since it goes by the kind of violation, so CI does not fail on them.
