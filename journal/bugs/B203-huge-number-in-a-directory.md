# B203: a signed directory with a huge number ended a node

- Status: mended
- Promises: P90
- Tests: SignedDirectoryTest

## How it showed

A tester signed a directory with the peer number 2,000,000,000, and a node ended with `OutOfMemoryError`. It needs the authority's key. This breaks P90.

## Cause

A node keeps an array with a place for each peer's number, and nothing bounded the numbers. By the code, a node's number over 65,535 would also have shared the names of its messages with another node.

## Fix

No directory can be read or made with a negative number, a node's over 65,535 or a peer's over 1,048,575. A signed line that can't be parsed is refused as any bad directory is.

## Test

`SignedDirectoryTest` fails without the fix.

## Cost

Numbers are never used again, so a consortium can admit 65,536 nodes and 1,048,576 peers in its life.

## Attempts to break it

A tester signed directories with a peer's number, a replica's number or a next number of 2,000,000,000, a negative node and a short line. `member install` refused each, and a running node that was given the file went on taking writes. It also did so after a directory with the highest numbers that are allowed.
