# B921: an import with colliding names stops other members' requests

- Status: mended
- Promises: P54, P55
- Tests: stress/colliding_names_in_an_import_stop_other_members.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs a hostile member.

A loader imports 65,536 lines with units (3.5 MB), whose parts are made of `Aa` and `BB`, and hangs up. Another member's audits on that node all get 429. Shown in 3 of 3 runs; the control passes.

## Cause

`Line` is a record with `String.hashCode` and no order, so the map at ImportRequest.java:116 is quadratic. It spends no fuel, and holds B916's permit. `Set.copyOf(excluded)` at line 81 does the same (seen once), and every `Set<Line>` in `bills` should. Use `KeyedHash` or sorted sets, as for B170.

## Fix

`Line` and `PartKey` are ordered, so colliding keys make a tree. No set of a sender's names probes linearly. The body is read on the request's own thread, and every stored row and given line spends fuel, so the work ends when its sender hangs up.
