# B3440: a node that is killed while it takes a placement never starts again

- Status: open
- Promises: P38, P1, P47, P93
- Tests: membership/crash_while_taking_a_placement_stops_the_node.py, membership/unsaved_directory_stops_the_next_start.py
- Kind: operations
- Symptom: If a node crashes or loses power just as it hears of a new placement of a peer that it holds or once held, every later start fails with "the directory goes back to a placement of … that its owner has replaced". So it does at the next restart if its disk was then nearly full. All its peers take no writes until an operator steps in.
- Workaround: Give that node the latest directory with `peerlog member install`, and start it.

## How it showed

An independent test signed again for a peer's two nodes, and installed the directory at the primary. It killed the replica as soon as that had replaced its `owners.txt`. Three starts in a row failed, and writes got 503. Any move does as well as that placement.
It showed in 2 of 2 runs, and once in a random history of moves. The control, which kills the node just after it has replaced `directory.txt`, passes.

## Cause

`NodeFolder.offer` first saves `owners.txt` (`holdToOwners`), and then `directory.txt`. Two syncs lie between the two renames. At the next start the constructor holds the old directory to the new `owners.txt`, and `KnownOwners.learn` takes it for an administrator's step back. The node exits before it has a link, so no other node can give it the directory.

The same state needs no race: `offer` goes on if `directory.txt` can't be saved ("in use but not saved"), and never tries again. So a disk that had room for the small `owners.txt` and not for the directory fails the node's next ordinary restart, however much later. Until then `peerlog status` says that all is well. The second case shows this.

## A possible fix

Check the owners first, but save `directory.txt` before `owners.txt`: the constructor already learns from a directory that is ahead of that file. If the directory can't be saved, do not save the owners either, and try both again later (see B3036). A start that finds a directory which is behind `owners.txt` could also hold no copy of that peer, and wait for a later directory, as it does for a forgotten move.
