/**
 * The shipping engine on a simulated network, in one thread and in virtual time. One seed decides
 * everything, so a failure replays exactly. Start at {@link org.peerlog.simulation.Simulation}.
 *
 * <p>A seed decides:
 *
 * <ul>
 *   <li>Peers: 2 to 400, mostly few; from all on two nodes to two nodes each.
 *   <li>Rules: Either random programs, different at each peer: recursion of any shape, tail calls
 *       that permute, drop or repeat columns, negation, aggregates, arithmetic, dates, {@code
 *       today}, decimals and the text functions. Or audits of a supply graph (rings, tiers,
 *       funnels, tangles), where each peer has its own way of writing each relation.
 *   <li>Flaws: now and then: private and {@code to} exports, absent peers and relations, division
 *       by zero, values of the wrong kind, cycles through negation, too little memory.
 *   <li>Queries: 2 to 8 at once, by owners and auditors, some with rules of their own, {@code
 *       as_of}, a short deadline, or cancelled.
 *   <li>Writes: to facts, rules and exports, while the queries run.
 *   <li>Repeats: Once the faults have healed, two of the queries are each asked three more times,
 *       with writes to facts in between. This tests the expansions that nodes remember across
 *       queries.
 *   <li>Sizes: of slices, batches and pages, down to 1, so that a few facts cross every border.
 *   <li>Frames: delayed, reordered, duplicated (up to 8 s later) and lost; sent directly, or as
 *       parcels by way of the origin, under keys that may be missing or stale.
 *   <li>Faults: crashes, announced or silent; pauses; cuts and isolation, two-way or one-way;
 *       copies that stop serving; congestion; suspicion, even of a node that is well. Some heal
 *       within a hop, some never.
 * </ul>
 *
 * <p>Answers are judged by {@code oracle.NaiveFixpoint}, which evaluates bottom-up and shares only
 * the parser with the engine. These must hold:
 *
 * <ul>
 *   <li>A complete answer is exactly the fixpoint at the versions in its verdict, and those hold
 *       every write acknowledged before the query. With no liar, none is later than the peer's when
 *       a copy first received the query.
 *   <li>Every row of an incomplete answer is true, whatever the missing peers hold.
 *   <li>No row comes twice. There is one verdict, at most a second after the deadline.
 *   <li>When a query is called complete, no subquery, answer, release or report of that attempt is
 *       on its way, lies at the origin, or was lost.
 *   <li>Every entry of {@code missing} has a cause. So, given time, a query completes if it meets
 *       no flaw and one copy of each peer is in reach. That time is 30 s. A query is let off if
 *       over half of its time went on frames that the network held for over a second, or on its own
 *       hops where nodes are very far apart.
 *   <li>At a deadline, with no liar and enough memory: a peer that never answered is named if the
 *       last attempt called it from the origin or one hop away. A peer that was never called is not
 *       named as late, nor is one that was down all along, and one that has been back for 4 s is
 *       not {@code unreachable}, unless the origin is being given a false alarm about it. {@code
 *       Calls} reads the calls from the batches themselves.
 *   <li>With {@code --proofs}: a row has a proof exactly if it is true. Each claim in it is true
 *       and is one that the asker may read, and none that is not public has passed through a third
 *       peer.
 *   <li>With {@code --modes}: no row rests on a call that no order of its body could fit to a mode,
 *       and a query is denied for a mode only if a call misses it when bodies are run as written.
 *   <li>With {@code --liar}: one node reads every frame, and sends well-formed lies about other
 *       peers that arrive first. It poses as the origin, accuses others, consumes their messages,
 *       reuses their ids, alters the terms, reports their versions, answers or completes their
 *       calls, repeats their calls with changes, and makes sites fail. A complete answer is still
 *       exactly the fixpoint. No other peer's entry in {@code missing} has the liar's words, and an
 *       entry that its accusations cause names its node. With {@code --consults}, it forges makers'
 *       calls to their certifiers, and the replies.
 *   <li>In the end no node holds any query's state: promptly if there was no fault, and otherwise
 *       after the deadline.
 * </ul>
 *
 * <p>With {@code --kept}, origins keep tables on disks that are small, full or damaged. A few walks
 * are asked again after each night's changes, and each must get just what a fresh query gets. In
 * the usual run that follows, no verdict names a peer that a plain search does not reach.
 *
 * <p>With {@code --paths}, a chain of one to six hops counts as long. A run begins with no faults,
 * while its deepest queries are repeated and the nodes map them. {@code PathFaults} then makes the
 * hints stale, false or hostile, and the usual run follows. A check or its reply may still be on
 * its way at the verdict. These must hold too, the first three for the programs of {@code
 * LongChains}:
 *
 * <ul>
 *   <li>A verdict names, in {@code versions} or in {@code missing}, only peers that the query's
 *       links lead to at its versions. So a dead peer on a stale hint is never blamed.
 *   <li>Where no answer holds a key, a key reaches only the nodes of its maker and of a peer whose
 *       facts name it. {@code KeyWatch} searches the bytes of every frame.
 *   <li>Once the nodes have learned, a path holds only peers that lie beyond its link, unless the
 *       liar is one of those.
 *   <li>Every mapper comes to rest. {@code RunawayMappingTest} asks the same of a recursion that
 *       has no end.
 * </ul>
 *
 * <p>With {@code --own-rules}, members list parts that they do not call, call parts that they do
 * not list, and ask certifiers. {@code NeededCalls} finds by a plain search whom a verdict may
 * name, and who may deny. {@code KeyWatch} follows the unlisted parts, and what certifiers are
 * asked and say.
 *
 * <p>With {@code --three-copies}, most peers have a second replica, and a write often skips one.
 * With {@code --crashes} too, the copies that have a write crash just after it.
 *
 * <p>With {@code --many}, walks among more than 16 nodes learn heights, which are often false, hold
 * calls back, and let their ends lapse. Those must be freed by the query's deadline.
 *
 * <p>Storage, replication, the transport and worker threads are simple models here, or absent. The
 * liar is truthful about its own peers, and its frames are well formed. Nothing checks that {@code
 * missing} names peers that were called from further away, how soon a failover happens, or how much
 * work a query takes.
 */
package org.peerlog.simulation;
