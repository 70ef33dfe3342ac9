# B911: one upload with long names kills the node

- Status: mended
- Promises: P54, P67, P90, P118
- Tests: stress/long_names_in_an_upload_kill_the_node.py

## How it showed

An independent test of size and load found it at a82eeb51. It needs a hostile member.

A loader's dry run has 50,000 lines, each with another supplier whose name is just under 8 KiB. The node ends with `OutOfMemoryError`. A file as large with 100 suppliers passes. Shown in 3 of 3 runs; the control passes.

## Cause

SupplierCheck.java:64 bounds its map by count, not by bytes, and does not charge it. So do `AssemblyCheck.listedTwins`, `RevocationCheck`'s `idle` and `ofBoughtParts`, `WaiverCheck`, and `KeyGroups.take`. Reserve what they keep.

## Fix

Names meet in an external sort. The rows of one key are the most that a check holds, and they are charged. See [one gate](../one-gate.md).
