# B1123: a withdrawn certificate counts if its column has a remark in it

- Status: mended
- Promises: P155, P157
- Tests: DoubtfulLinesTest

## How it showed

An independent test of the feeds found it at 76f00299. A column `In force` has `Yes`, `Yes (renewed)` and `No`. `sync` exits with 0, and the last part passes. So are kept: `No` beside `Approved`, a lone `No` under `Certified`, and under `skip { Status = Withdrawn }`, `Suspended (audit)` and `On hold`.

## Cause

`UnreadColumns` gave up on a column's flags at its first other value. `StateWords` knew a state only if next to nothing followed it.

## Fix

A `No` beside a `Yes` or an `Approved` is refused, whatever else the column holds, also under `skip`. So is a `No` under a name such as `Certified`, and a state with a remark after it.
