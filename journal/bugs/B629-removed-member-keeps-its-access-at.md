# B629: a removed member keeps its access at a node that has not heard

- Status: open
- Promises: P84, P197
- Tests: caveats/removed_member_reads_at_nodes_that_missed_it.py
- Kind: security
- Symptom: A removed member keeps its access to a peer, for as long as all of that peer's nodes are cut off from every node that has heard.
- Workaround: Give those nodes the new directory with `peerlog member install`.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

A node is off while a member is removed. It returns, cut off from all but the removed node, and answers its queries without end. Browsers never learn of a removal. Admitted: SECURITY, membership.

## Cause

Directories do not expire. Partial fix: after a start, or a day alone, serve other members only once several nodes have confirmed the serial.

## Fix

None is possible beside the interface's promises. A node dials every other until all are linked, and any one that has heard ends the access, as the control shows.

In the case, x's nodes get the same bytes as if nobody had been removed and the other members were down. There the interface has a query complete, since no peer that it needs is unreachable. It outranks the manual, from which these two promises come.
Waiting for several nodes to confirm the directory breaks it in just that way, and so does a directory that expires while the authority is offline. The removed node's certificate does expire.
