/**
 * One attempt of one query at one node. This package joins three others, which do not know of it:
 * {@code evaluation} runs rules, {@code table} remembers subgoals and joins their answers, and
 * {@code exchange} sends batches and reports.
 *
 * <p>A walk's subgoals come in visits, which need no site. The {@link
 * org.peerlog.datalog.engine.site.VisitServer} queues them, and a {@code VisitRun} copies their
 * records into one reply. Their calls to third peers ride in visits too: {@code VisitConsults}
 * asks, and {@code AskedConsults} answers. The few that have no record come again, to the site's
 * {@code WalkTables}.
 *
 * <p>Any other binding that comes from another node takes this path:
 *
 * <ol>
 *   <li>The {@link org.peerlog.datalog.engine.site.Site} takes its message from the queue.
 *   <li>A {@code BatchReceiver} reads it from the batch. {@code LocalPeers} pins the callee's
 *       version, and {@code Subqueries} checks its exports and finds the {@code table.Subquery} for
 *       the call.
 *   <li>The subquery queues it. When its turn comes, its {@code table.GoalTable} has the {@code
 *       evaluation.Evaluator} expand it into answers and further calls.
 *   <li>The {@code CallRouter} writes each of those into the {@code exchange.Outbox}, or gives it
 *       to a table on this node.
 * </ol>
 *
 * <p>What bounds the memory of a site, here and in the packages below (see {@code
 * org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>{@code Site.seen}, {@code arrivals}, {@code checks}: the site's account.
 *   <li>{@code LocalPeers}, {@code FirstVersions}: the peers on this node; old rules are in the
 *       site's account.
 *   <li>{@code PeerTables}, {@code GoalTable.taken}, {@code Subqueries.known}, {@code
 *       CallRouter.inboxes}: the site's account.
 *   <li>{@code RowSet}, {@code Chains}, {@code SparseBitSet}, {@code AnswerTable}, {@code
 *       Supplementary}, {@code JoinTable}, {@code AwaitTable}, {@code CallGraph}, {@code Waits},
 *       {@code Agenda}: the site's account.
 *   <li>{@code Inquiries}, {@code Site.unread}: the site's account; a request or a reply names at
 *       most 1,024 messages.
 *   <li>{@code Outbox.drafts}, {@code Reporter.usedLinks} and {@code informed}: the directory's
 *       nodes, and 8 more.
 *   <li>{@code Outbox.rows}, {@code WalkReply}, {@code Reporter.consumed}: the site's account.
 *   <li>{@code Outbox.everFailed}, {@code causes} and {@code failures}: the site's account.
 *   <li>An expansion's effects, errors and paused loops: the fuel of one expansion; beyond 64 KiB,
 *       the site's account.
 *   <li>{@code VisitServer}, {@code VisitRun}, {@code WalkTables}, {@code PeerContext.taken}: the
 *       site's account. A reply ends at 240 KiB and one record.
 *   <li>{@code ReachedSubgoals}: 262,144, in the site's account. A long walk adds none, and its
 *       paths and its {@code InlineResults} are dropped at 256 KiB and 1 MiB.
 *   <li>{@code Consults}: the site's account; at most 4 calls for a subgoal, and 1 KiB of answers
 *       for each.
 *   <li>{@code VisitConsults}, {@code AskedConsults}, {@code FoldedCalls}: the site's account. The
 *       answers that were heard before a visit are cut to 2 MiB.
 *   <li>A {@code Solver}'s calls and answers: the fuel of one inline call, and 256 steps of
 *       recursion; a record's calls and its answers take at most 64 KiB each.
 *   <li>{@code InlineResults}, a {@code BindingMeter}: the site's account.
 *   <li>{@code OwnReads}: the peer's relations, and the site's inboxes.
 *   <li>{@code ExpansionCache}: a fixed size for the node.
 * </ul>
 */
package org.peerlog.datalog.engine.site;
