/**
 * dQSQ at one node: a net of subgoal tables and call tables, for one attempt of one query. The
 * parts call one another in a circle, as the recursion does. Start at {@link
 * org.peerlog.engine.site.Site}.
 *
 * <ul>
 *   <li>A call comes through the {@code CallRouter} and {@code Exports} to a peer's {@code
 *       PeerContext}, and there to a {@code SubgoalTable}.
 *   <li>The {@code Interpreter} runs its rules; or the {@code InlineEvaluator} does, if they need
 *       no other peer and no recursion.
 *   <li>A rule that makes a call is parked in a {@code JoinTable} or an {@code AwaitTable}, which
 *       is the {@code Inbox} for its answers.
 *   <li>Work waits on the {@code Agenda}, and what is for other nodes in the {@code Outbox}.
 * </ul>
 */
package org.peerlog.engine.site;
