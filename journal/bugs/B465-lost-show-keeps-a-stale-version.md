# B465: one of two replicas keeps a stale version for a query after a lost frame

- Status: mended
- Promises: P14
- Tests: ThreeCopiesTest

## How it showed

`ThreeCopiesSimulation`, at seeds 300006105 and 300013795. A retry at that replica would have been complete without an acknowledged write. It was not seen on real nodes.

## Cause

A `Show` was lost with its connection, and a later list of readers arrived before either end had left the epoch. The replica kept its own latest version for them. With two copies that version has every acknowledged write.

## Fix

The list names the sender's version.
