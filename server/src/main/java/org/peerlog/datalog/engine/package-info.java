/**
 * The query engine of one node, as a state machine: events in, frames and rows out, and no socket,
 * thread or clock of its own. Start at {@link org.peerlog.datalog.engine.Engine}.
 *
 * <p>What bounds the memory of a worker (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>How long a site lives: 30 s after its origin last renewed its lease, and at most a day.
 *   <li>How long an attempt that has had only visits is remembered: 2 to 4 s after its last.
 *   <li>Their memory: The account of the member that asked. A full node takes from the largest
 *       member first, and refuses new sites of a token that holds much.
 *   <li>Their effect on admission: All that one node has sent or originated counts as one member's,
 *       so it can't make a node refuse others' queries for want of memory.
 *   <li>{@code SiteSlots.slots}, their timers, and their places in {@code RunQueue}: 4 kB of each
 *       site's account.
 *   <li>{@code SiteSlots.failed}, {@code FinishedAttempts}: 1,024 and 16,384; the oldest is
 *       forgotten.
 *   <li>{@code SiteScheduler}, deferred reports: the account of the origin's site.
 *   <li>{@code TriedRoutes.tried}: 16 routes for each query; older attempts count as having used
 *       every copy.
 *   <li>{@code KeptVersions.entries}: an account of the asker's, for at most a day; each is also in
 *       {@code copy.Readers} for the peers that it has read.
 *   <li>{@code Engine.ownQueries}: admission, and for a query that waits for a peer, its account.
 *   <li>{@code Engine.loopback}, {@code Engine.revocations}: emptied in each turn.
 *   <li>{@code PiggybackBuffer}: the ends of the last 400 ms of queries.
 *   <li>{@code NodeHealth}: one entry for each node, and for at most 1,024 numbers beyond the
 *       directory.
 * </ul>
 */
package org.peerlog.datalog.engine;
