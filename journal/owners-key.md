# An owner's key, and a replica's host that is not trusted

## The problem

A peer's two copies were equals: each believed whatever the other sent. A reviewer showed what that means when a competitor hosts the replica. On that node,
`peerlog member token` made an owner's token that soon worked at the primary, enough to read prices, forge a certificate and revoke the real owner. And
the administrator could take any peer's data by listing a node of their own as its replica.

We went through everything that reaches a primary from a replica's host or from the administrator, and found five ways in. The options were reasoned
about, and each attack was then written as a test. Only the cost of the codes was measured.

## 1. Placing a copy

The owner signs a *placement*: the keys and addresses of the two nodes, and the time. The directory carries it, and the two nodes check it.

That alone is not enough, since the administrator also says whose key the owner's is. So a node remembers the first owner's key that it sees for each name,
in `owners.txt`. Comparing each directory with the one before would have needed no file, but is beaten in two steps: remove the peer, then add it again.

Writing the tests turned up three more tricks, none of which touches a signature. The administrator could list a second node under the partner's number;
give the peer's number a new name and owner, since a running copy is found by number; or name a peer `./acme`, whose folder is acme's. All are refused now.
The address is signed because a replica redirects writes, and their tokens, to whatever address the directory gives.

A node checks only its own peers' placements. Checking all would cost every node 400 signatures, and would make one lost owner's key the business of every member.

## 2. Tokens

| option | outcome |
|---|---|
| The owner's key signs every token | The key would have to be online for every new auditor, and for every revocation. |
| Tokens only flow from the primary to the replica | A primary with an old disk would bring revoked tokens back. |
| The primary signs each token | A new primary must sign each again, and the replica can pick which to return. |
| **The primary signs its whole list, and takes back only a list that it signed** | Chosen: one signature for each change. |

A new machine can't recognise its predecessor's signature, so a placement may name one former primary. `owner place` never names the new replica, which would give its host the very power
that we took away.

The price is that a revocation made at the replica now holds only there. We looked for a way to keep it. The replica could pass on the owner's token as proof, but a replica that has
seen that token could use it for anything.

A first token comes from the running primary, to a request that the owner's key has signed. The key is never on a node, and no restart is needed.

## 3. Overheard tokens

We had not thought of this one at first, and it was the easiest: our own client fell back on the replica, and showed it the owner's token. A client now sends the whole
token only with a change. Otherwise it sends a hash of it, which nodes accept for reading. Nodes store the hash of that hash. The interface requires that the whole
token work at the replica too, so someone using `curl` can still give it away.

## 4. A forged log or checkpoint

A primary that restarts can't know that its disk is current, so it used to take any later entries that the replica offered.

| option | outcome |
|---|---|
| A serving primary takes nothing | The replica's host need only wait for a restart. |
| Sign each entry, or a hash chain over them | It does not cover checkpoints, and a replica can always claim that its log has been trimmed. A checkpoint is RocksDB's files, which differ between honest copies. |
| The owner approves each catch-up | A primary would no longer recover from an old or empty disk by itself. |
| **Each entry carries a MAC of its version and epoch, under the primary's secret** | Chosen. The replica must show the MAC of a later version than the primary has, which it has only if the primary really lost that version. |

So the MAC does not protect the contents. It takes the choice of moment away from the replica: its host can forge only when the primary has really lost data. Closing that too
needs a hash of the whole state that can be kept up write by write, and checked against every index of a checkpoint. We did not build it.

A MAC takes 8 bytes, and about 0.3 µs in a loop on a busy machine. The simulation showed a cost that we had not foreseen: if the roles are swapped and swapped back while the first primary's disk is behind,
it refuses honest entries, and an operator must empty it. Our first version kept only the last entry's MAC, and the simulation found a catch-up that was cut off and left a log with none.

## 5. A crafted audit record

`peerlog verify` ran a record's query with the owner's token, and a query can pass private rows to another peer as bindings. It now prints the query, and sends the header
`Peerlog-Role: auditor`. Choosing the auditor's token from `cluster.json` would have been less code, but would not have helped anyone who gives `--token`.

## A peer's number is not signed

An owner signs for a peer's name and nodes, and the administrator chooses its number. A node kept tokens by number. It refused a number that one of its peers *had*, but
forgot the old number when a peer got a new one. So with two directories the administrator could give acme the number of another peer on its node, whose token then read and wrote acme.

| option | |
|---|---|
| Keep tokens by name | Done, but not enough: copies, cached answers and running queries are found by number too. |
| Remember every number in `owners.txt` | Covers only the peers on this node. |
| **Check each directory against the last** | Chosen. A number below the earlier directory's next unused one must have the same name as there, and that counter never falls. It needs no file, and covers nodes' numbers too. |
| Have the owner sign the number | The owner would have to learn it before the peer is listed, and two owners could still be given the same. |

That left a second attack, which we found while mending the first. The administrator can show two nodes different directories, each of which follows from its last. If the number of acme at one node is that of a new, empty
peer at the other, the empty copy was filled with acme's log. So the frames between two copies now carry the peer's name. Queries still carry numbers, since they are checked against the callee's exports whoever sends them.
