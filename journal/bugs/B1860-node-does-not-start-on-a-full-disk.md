# B1860: a node does not start on a full disk

- Status: mended
- Promises: P38, P39
- Tests: storage/node_starts_on_a_full_disk.py

## How it showed

An earlier test left it as a lead, and it was reproduced at fae2f5a7. A node's folder is on a disk that fills while the node is down.
It ends with "cannot write …/pid: No space left on device", so its status can't name the disk, and it does not return when there is room.

## Cause

Every other write of a start bears a full disk. That of the `pid` file did not.

## Fix

The node warns, deletes the old file, whose number may be a stranger's by then, and tries again each second.

## Cost

Until there is room, `cluster status` does not know the node's process.
