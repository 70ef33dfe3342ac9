# B1157: one bad byte in `members.txt` stops a node

- Status: open
- Promises: P38
- Tests: access/damaged_list_of_members_stops_a_node.py
- Kind: crash
- Symptom: A node does not start if a bit of `members.txt` has flipped.

## How it showed

An independent test of the fixes of rights found it at d8cb371a.

One bit is flipped in the file, which the node writes itself. The node exits with `it is not UTF-8 text`.

## Cause

`KnownMembers` allowed for a damaged line, but read the file strictly.
