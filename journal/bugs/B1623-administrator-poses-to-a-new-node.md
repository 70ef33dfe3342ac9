# B1623: the administrator can pose as a member to a new node

- Status: open
- Promises: P79, P88
- Tests: caveats/administrator_poses_to_a_new_node.py
- Kind: security
- Symptom: A new node takes the administrator's word for the past: for each member's key, and for where its peer has been. So if the administrator has taken a member's name, it reads what you export to that name once you move a copy.
- Workaround: Copy `members.txt` from one of your nodes to the new one before it starts.

## How it showed

SECURITY.md gave it as a limit at 8402eae0. On real nodes, x denies the false acme, moves its replica, and the new replica gives it the price. The control follows the workaround, and passes.

## Cause

`KnownMembers` believes the first key that a node sees for a name, though the peer's other copy may know better. The list of earlier placements is signed by the authority alone.

## Fix

None was built. The owner's placement could carry the keys that its nodes know, and the digest of the placement before it. That is a new format, which every node of 0.2.0 would refuse along with the whole directory. A member that has only just joined has nobody but the administrator to ask, in any design.

The peer's other copy could also send a newcomer the keys that it knows, and the newcomer deny any name on which the two differ. That needs a new frame, and the newcomer would have to deny every listed reader until it had come, so also for as long as its partner runs 0.2.0. It was not built either.
