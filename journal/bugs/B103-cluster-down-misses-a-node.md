# B103: `cluster down` misses a starting node

- Status: mended
- Promises: P100
- Tests: NodeProcessTest

## How it showed

It said "Stopped 0 nodes" and exited with 0, and the node came up. It also missed the nodes of a folder that had been renamed.

## Cause

It looked only at `pid` files, and only at the path on the command line.

## Fix

It also looks through the processes for Peerlog nodes of those folders. A node that the `pid` file names counts too if it has a file of the folder
open.

## Test

`NodeProcessTest.aNodeIsFoundBeforeItHasWrittenItsPidAndAfterItsFolderIsRenamed` failed with the earlier way of looking. The case passes.

## Cost

One scan of the processes.

## Attempts to break it

A reviewer who did not write the fix ran `cluster down` 0.02, 0.1 and 0.4 s after starting a node by hand. The node ended each time.
