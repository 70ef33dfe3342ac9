# B910: forty small uploads at once kill the node

- Status: mended
- Promises: P54, P90, P118
- Tests: stress/small_uploads_together_kill_the_node.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs plain use.

A peer has 300,000 lines of bills. A loader sends 40 CSV files of 50 kB at once. Expected 200 or 429. None gets a reply, and the node ends with `OutOfMemoryError`. Shown in 3 of 3 runs; the control passes.

## Cause

the checks' Bloom filters have 2^25 bits, so each takes 4 to 8 MiB even for a few rows, and none is charged: BoughtPartCheck.java:104-105, AssemblyCheck.java:117, UnitCheck.java:264. An upload pays about 3.5 MiB, and one of under 10,000 rows needs no permit. Size the filters by the load, and reserve them.

## Fix

The one Bloom filter that is left is sized by its names, and charged. The other checks look keys up. See [one gate](../one-gate.md).
