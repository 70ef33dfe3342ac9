/**
 * The origin's side of a query. Start at {@link
 * org.peerlog.datalog.engine.origin.QueryCoordinator}, which lasts until the verdict and keeps the
 * {@code ResultCollector}. Each {@code Attempt} has a {@code Ledger}, to know when its tables are
 * done, and a {@code BatchRelay} for their small batches. Its {@code AttemptWalk} sends visits from
 * the {@code VisitQueues}, and gives their replies to the {@code PulledWalk}. After a fault, {@code
 * SuspectWatch} says when to start again, {@code RoutePlanner} by which copies, and {@code Pinning}
 * at which versions.
 *
 * <p>What bounds the memory of an origin (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>{@code Ledger}: outstanding messages, held reports, waiting levels: the query's account;
 *       timers look at 16,384 messages, and one more for each pair of nodes.
 *   <li>{@code BatchRelay}, {@code VisitQueues}, {@code PulledWalk.places}: the query's account; a
 *       bundle or a visit is closed at 1 MiB, and a node has at most 8 visits out.
 *   <li>{@code WalkSubgoals}: the query's account, and the node's space for spilled rows; a client
 *       that keys its rows keeps the subgoals itself, on the request's account.
 *   <li>{@code PullPolicy}, {@code PulledWalk.callers}: the directory's nodes and peers.
 *   <li>{@code ResultCollector.shares}, {@code SentRows}, {@code DistinctRows}, {@code RowBuffer}:
 *       the query's account, and the node's space for spilled rows.
 *   <li>{@code MissingPeers}, {@code Debts}, {@code FoundRows}: the query's account.
 *   <li>{@code Attempt.absent}, {@code heardFrom}: the directory's peers, and {@code
 *       ResultCollector.shares}.
 *   <li>{@code RoutePlanner.unhealed}: one for each link that a site has used and reported.
 *   <li>{@code InvolvedNodes}, {@code keepers}, {@code RoutePlanner.lackOrigin}: the directory's
 *       nodes, and 64 more.
 *   <li>{@code RoutePlanner.unavailable}: the directory's copies, and 64 more.
 *   <li>{@code RoutePlanner.cuts}: one for each attempt that lost a link, and those are soon 1.6 s
 *       apart.
 *   <li>Awaited peers, {@code WaitNotices}: the directory's peers, and 64 more.
 * </ul>
 */
package org.peerlog.datalog.engine.origin;
