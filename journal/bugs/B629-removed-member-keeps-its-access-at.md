# B629: a removed member keeps its access at a node that has not heard

- Status: open
- Promises: P84, P197
- Tests: none
- Kind: security
- Symptom: A removed member keeps its access at a node that has not heard.

## How it showed

A reading of what the documents, the journal and the tests admitted found it at a82eeb51. It needs an ordinary fault.

Not yet shown. A node is off while a member is removed. It returns, cut off from all but the removed node, and answers its queries without end. Browsers never learn of a removal. Admitted: SECURITY, membership.

## Cause

Directories do not expire. Partial fix: after a start, or a day alone, serve other members only once several nodes have confirmed the serial.

## Fix

None was tried. A copy serves only after meeting its partner, and nodes that meet pass on the newer directory, so all of a peer's nodes must have missed the removal. To them it looks just like an outage of the other members, in which queries between the nodes that are up must be answered. Only directories that expire would end it, and the authority is offline.
