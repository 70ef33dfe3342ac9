# B248: light queries are refused during a move

- Status: open
- Promises: P52
- Tests: promises/light_queries_are_refused_in_a_move.py
- Kind: overload
- Symptom: While a copy is being moved off a node, that node can refuse light queries with 429.
- Workaround: Ask at the other copy.

## How it showed

In two of four runs of the promise check's `move`. With seed 8701, two nodes refused 126 queries, each while a copy was being moved off it. These were the run's first two moves, and the six later ones had no refusal.

## Cause

The refusals come from `Crowd`, before admission sees the queries: in one run the former node gave 317, and its admission none. a82eeb51 gave 288 and none.
While a copy moves, the scenario sends its former node about 100 requests a second. In the cluster's first minute each costs that node's event loop about 2 ms, and the loop gets a seventh of a core.
So it stays 0.3 to 0.5 s behind, which `Crowd` takes for an overload. Later moves meet compiled code, and seldom have a refusal.

## Since booking

With [booking](../booking.md), one run of `move` on three full cores had 59 refusals, and both final runs on six cores had none in 20 faults ([the runs](../promise-check-after-booking.md)).
No fix was aimed at this bug, and it showed in only half of the runs before, so two passes do not close it.

## Since the fixes of 0.3.0

They [cost CPU](../cost-of-correctness.md), and the scenario's ten nodes fill their four cores. Seed 5205 had 54 refusals on a quiet machine, 70 in a full CI, and 112 beside other work. [The cap](../excuses.md) is 60.
That run is now this bug's case, where these refusals have no cap. Every other violation fails the build as in any scenario. CI also runs it with two more cores for the nodes, under all the caps.
That is weaker than before, and the strict run should return.

[A lower priority for the compiler, and reused threads](../first-seconds.md), were not enough: on a busy machine, five runs had 30, 38, 40, 66 and 91 refusals. Only running without the optimizing compiler ended them.

## A longer wait did not help

Reading a light load until it had waited 0.75 s left 37 and 77 refusals, and was undone. The loop really is short of CPU in the move's first seconds, so no threshold that keeps a refusal prompt can end them.
With two event loops, one run had none. [The note on surges](../surges.md#what-failed) has the runs.
