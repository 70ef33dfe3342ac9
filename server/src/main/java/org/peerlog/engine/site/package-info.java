/**
 * One attempt of one query at one node. This package joins three others, which do not know of it:
 * {@code evaluation} runs rules, {@code table} remembers subgoals and joins their answers, and
 * {@code exchange} sends batches and reports.
 *
 * <p>A binding that comes from another node takes this path:
 *
 * <ol>
 *   <li>The {@link org.peerlog.engine.site.Site} takes its message from the queue.
 *   <li>The {@code CallRouter} reads it from the batch. {@code LocalPeers} pins the callee's
 *       version, and {@code Subqueries} checks its exports and finds the {@code table.Subquery} for
 *       the call.
 *   <li>The subquery queues it. When its turn comes, its {@code table.GoalTable} has the {@code
 *       evaluation.Evaluator} expand it into answers and further calls.
 *   <li>The {@code CallRouter} writes each of those into the {@code exchange.Outbox}, or gives it
 *       to a table on this node.
 * </ol>
 */
package org.peerlog.engine.site;
