# B135: news of links piles up outside any quota

- Status: mended
- Promises: P90
- Tests: LinkNewsTest

## How it showed

It was read, and no node was seen to die of it. Each send to a node that does not exist queued an event at every worker. So did each loss and return of a link, also at each copy, which may be building an index for hours.

## Cause

Frames wait within a quota, but such news can't be refused, and so was not counted.

## Fix

News of one node with no frame in between takes one place in a queue, where each kind is told once, and the latest last (`LinkNews`).

## Test

`LinkNewsTest` fails if each piece of news takes a place of its own. It tests that class, and not the workers or copies that use it.

## Cost

One lookup in a map for each frame.
