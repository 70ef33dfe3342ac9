# B1359: one bad byte in `owners.txt` stops a node

- Status: open
- Promises: P38
- Tests: operations/damaged_list_of_owners_stops_the_node.py
- Kind: crash
- Symptom: A node does not start if one byte of `owners.txt` is damaged.

## How it showed

An independent test of the operator's tools found it at cc548139.

One bit is flipped in the file, which the node writes itself. The node exits with `it is not UTF-8 text`.

## Cause

`KnownOwners` read the file as strictly as `KnownMembers` had read its own.
