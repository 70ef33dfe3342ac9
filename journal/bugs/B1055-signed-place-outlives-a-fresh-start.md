# B1055: an earlier `--go-on-from` stops a peer that has since begun afresh

- Status: mended
- Promises: P38
- Tests: operations/signed_place_outlives_a_fresh_start.py

## How it showed

An independent test of the operator's tools found it at a82eeb51. It needs the loss of both disks on two occasions.

The owner restores a backup and signs for its place. Later both stores are lost, and the peer begins afresh and takes a write. After a clean restart it waits: "these two copies lack that write". Shown in 3 of 3 runs; the control passes.

## Cause

Roll.java:126 demands the signed place even of stores that already bear that placement's stamp.

## Fix

A fresh start [skips the old numbers](../skipped-versions.md), and a signed place among them counts as given up. `TracesSimulation` found the same fault.
