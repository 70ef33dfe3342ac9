# B1157: one bad byte in `members.txt` stops a node

- Status: mended
- Promises: P38
- Tests: KnownMembersTest

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

One bit is flipped in the file, which the node writes itself. The node exits with `it is not UTF-8 text`.

## Cause

`KnownMembers` allowed for a damaged line, but read the file strictly.

## Fix

A bad byte spoils only its line. If the line's digest is still that of the placement, the key is written again from it.
