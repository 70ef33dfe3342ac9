# B121: nodes that start together on busy cores take over 20 s to serve

Status: open

## How it showed

The promise check killed all ten nodes of 534a749 at once, under its light load, on five cores of a machine that was busy with other work. Four nodes served again only after 20.3 to 21.6 s
(`crash`, seed 6101). Beside a second run on the same cores, it took up to 29 s (`power`, seed 6107). This breaks P48 of [the promises](../../docs/promise-list.md).
The check's [first runs](../../docs/results/promise-check/at-534a749.md) did not show it, so it may be only capacity.
The fixes of the other bugs have [probably made it worse](../../docs/results/promise-check/after-the-fixes.md#what-got-worse).

## Cause

In the one start that was traced, 12 s passed before the node opened its links, and 4.5 s more before it listened for clients. The check runs nodes without the class data of `peerlog train`. Nothing more is known.

## Fix

None has been tried. The next thing to try: repeat it on an idle machine, and with trained class data.

## Test

`acceptance/cases/run.py B121` runs `promises/recovery_is_slow_on_busy_cores.py`, which CI expects to fail. It depends on the machine, so it does not always show the bug. Its one run at 534a749 did not, and nor did `crash` with seed 6117.

A later run of seed 6101, with the ten nodes on four cores that a simulation also used for part of the time, showed it: nine nodes took over 20 s, and one of them 25.7 s.

## Cost

None, since nothing has changed.
