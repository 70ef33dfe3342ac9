# B122: without its other copy's help, a small origin refuses some of a light load

Status: open

## How it showed

When the passing of queries to the other copy was removed, six runs of `LoadTest` missed their bounds. [B25](B25-replica-host-falsifies-audit.md) has the figures.

## Cause

Admission at a one-core origin relied on that help in a restart, beside a large audit, beside a flood, and in a burst. 534a749 misses the same six bounds
with `query.delegate` off.

## Fix

None has been made. The removal stays, since the mechanism let a replica's host falsify audits. This belongs with the work on admission, B107 to B118.

## Test

The six runs of `LoadTest` that are marked `B122`. They keep their bounds and seeds, and are expected to fail. The other seed of each still passes, and runs unmarked.

A reviewer who did not write that split read it: each of the six runs still has both its seeds, with the same setting and bounds.
