# Where we left the first design

Peerlog began from a written design: dQSQ with forwarded tail calls, a ledger at the origin, and two copies with epochs. Those stand.
These parts of it did not.

| first design | now | why |
|---|---|---|
| Peers exchange messages and reports | Nodes do; only the tables belong to a peer | Peers on one node share frames, and the cost is [for each write to a socket](transport.md) |
| A forwarded call carries its seed | So only for constants. Otherwise each subgoal is evaluated once, and the caller is sent the graph of calls | [Many seeds are quadratic](evaluation.md) |
| Every answer returns to the origin before the query's next call | It goes straight to the peer that is asked next | [A third fewer tuples](evaluation.md#the-sequel) on the main job |
| Senders keep messages and resend them | A lost link starts a new attempt | [One way to recover](termination.md), which a crash needs anyway |
| Heartbeats, which also carry queue delay | Probes when a ledger stalls; each node's backlog rides on the frames that it sends anyway | [A mesh at rest sends no frames](failure-detection.md), and [only the nodes that a query needs count](admission.md) |
| Subqueries go straight from peer to peer, and no timer waits for a batch to fill | In a large consortium, small ones are sorted at the origin, in rounds; chains and large batches go straight | [A third of the frames, and a tenth at a hub](sorting-office.md) |
| A chain of tail calls is followed hop by hop | A chain that has been learnt is checked in one round, and started in the next | [Sixty hops at 40 ms were the whole tail](verified-paths.md) |
| Either copy, to spread a hub's load | The copy on a node of the origin's parity | The load is still spread, and a query touches half as many nodes |
| The log whose last entry has the higher epoch wins | The log that extends the other. In a fork, only entries that no client can have seen are given up | [Any ranking can erase acknowledged writes](two-histories.md) |
| A RocksDB key for each fact | A bucket for each leading value, behind hash index files and a cache | [Smaller](storage-layout.md), and [one read for all of a key's relations](packs.md) |
| Protobuf envelopes, the JDK's TLS | Our own packed frames, on [a plain selector loop](frame-cost.md); BoringSSL where it loads | Batches were packed by hand anyway; [3.5 times cheaper in bulk](transport.md) |
| FastCSV reads uploads | Our own scanner | It [silently lost a field](http-edge.md#csv-the-library-lost-a-field) |
