# B1252: a 409 confirms a write that the replica does not show yet

- Status: mended
- Promises: P14, P8
- Tests: RoutesTest, promise-check/network

## How it showed

The promise check's `network` found it once, with seed 5204. A replica went deaf just after it had saved version 53, so the write got 503. Sent again with `if_version` 52, it got 409, which tells a client that it was saved. A second later, the replica answered complete at 52.

## Cause

`Load` compared `if_version` with the version that the primary shows, which is on both disks but may not be shown by the replica. The uploads of a82eeb51 did so too, and [the gate](../one-gate.md) brought `POST /facts` that way.

## Fix

A conflict names only a version that the write pipeline has settled. While it can't, the reply is 503.

An independent reading found two leads, which nobody has tried. `rules upgrade` says that a peer has the newest rules already from what the primary shows, so a retry after a 503 may confirm them too early. And in a narrow race, a dry run may report on another version than its `if_version`.
