# B3440: a node that is killed while it takes a placement never starts again

- Status: mended
- Promises: P38, P1, P47, P93
- Tests: NodeFolderTest, membership/crash_while_taking_a_placement_stops_the_node.py, membership/unsaved_directory_stops_the_next_start.py

## How it showed

An independent test signed again for a peer's two nodes, and installed the directory at the primary. It killed the replica as soon as that had replaced its `owners.txt`. Three starts in a row failed, and writes got 503. Any move does as well as that placement.
It showed in 2 of 2 runs, and once in a random history of moves. The control, which kills the node just after it has replaced `directory.txt`, passes.

## Cause

`NodeFolder.offer` first saves `owners.txt` (`holdToOwners`), and then `directory.txt`. Two syncs lie between the two renames. At the next start the constructor holds the old directory to the new `owners.txt`, and `KnownOwners.learn` takes it for an administrator's step back. The node exits before it has a link, so no other node can give it the directory.

The same state needs no race: `offer` goes on if `directory.txt` can't be saved ("in use but not saved"), and never tries again. So a disk that had room for the small `owners.txt` and not for the directory fails the node's next ordinary restart, however much later. Until then `peerlog status` says that all is well. The second case shows this.

## Fix

The directory is saved first, and the owners only after it. A start learns the owners from a directory that is ahead of their file, as it always has after `member install`. What can't be saved is tried again each second (B3036). It costs nothing.
The files have changed places, so in the first case it is now the control's kill that falls between them. `NodeFolderTest` stops at each. A folder that 0.4.0 has left in this state still needs `member install` with the latest directory.
