# B3442: a removed peer is shut out of its own nodes, if they hold another peer

- Status: open
- Promises: P197
- Tests: membership/removed_peer_is_shut_out_of_its_own_nodes.py
- Kind: operations
- Symptom: membership.md says that a removed peer's own nodes go on answering its own clients. A node that holds any other peer drops it at once, so queries and `peerlog backup` get 404. A company that leaves with two peers keeps only the one that was removed last.
- Workaround: Take a backup before the removal. Afterwards, read the folder `data/peers/PEER` in a trial cluster.

## How it showed

In an independent test a company had two peers on its own two machines, like `acme` and `acme-labs` in membership.md. The administrator removed both, and installed one directory. Both nodes went on answering for the second peer, and gave 404 for the first, "this node has no copy of that peer; check its name, and the address". The control, with one peer, passes. The folders are not deleted.

Two other layouts were each seen to do the like:

- Where members hold one another's replicas, as after `cluster init`, a removed peer gets 404 at both nodes (7 of 7 removals).
- If only its primary's node holds nothing else, that answers until its next restart. It then waits for ever for a partner that has dropped the peer, and gives no backup.

## Cause

A peer is kept only by a `Dismissal`, which is for a node that leaves the directory. `AuthorityFolder.dismissals` names one `keptPeer`, the one that is removed in that very step. A node that stays listed follows a directory that lacks the peer, and `Copies.follow` closes the copy.

## A possible fix

Keep every removed peer that the node held, by the directory's `removals`, for its own clients' reads and backups, until the operator deletes its folder. Let such a copy be read with no partner, or offer a backup from a stopped node's folder. At the least, `authority remove` should say which nodes will stop answering, and the 404 should say that the peer was removed.

## Why it is still open

No fix was built. A dismissal is signed, and names one peer, so the first layout needs a new form of it that 0.4.0 can't read.
In the others the node stays listed. It would have to hold a peer that its directory lacks, and keep that peer from the other members' queries and rights on the same node, and stop it when it comes back elsewhere. That touches the roll call, so it needs a design and a simulation of its own.
