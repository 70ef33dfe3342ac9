# B109: admitted queries miss in a burst, on new JVMs, beside a fault and at a full hub

Status: open

## How it showed

In a burst that could not fit, 48% of the admitted queries got a late 429. This breaks P49 of [the promises](../../docs/promise-list.md).

## Cause

Admission fails open. A query stays unless a heuristic objects during one tick, on the overloaded worker's own thread, and nothing bounds what has been admitted.

## Fix

None has been made. The next thing to try: refuse at 700 ms each query that can't show that it lost little time, and bound the unfinished ones. A prototype passed the cases, but served only 7% to 24% of a burst that fits, and gave up streaming.

## Test

`acceptance/cases/run.py B109` runs `overload/burst_that_cannot_fit.py`, which CI expects to fail. The same happens on new JVMs (19%), beside a fault (6.5%) and at a full hub (1.6%). The case covers the burst, and the promise check's `storm` scenario covers the fault.
