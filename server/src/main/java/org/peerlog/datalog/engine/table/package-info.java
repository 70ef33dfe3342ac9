/**
 * The tables of Query-Sub-Query, for one attempt of one query at one node. They see to it that each
 * subgoal is evaluated once, and that its answers reach all who wait for them. Rules are run by
 * {@code evaluation}, and whatever leaves a table goes to the {@link
 * org.peerlog.datalog.engine.table.Router}.
 *
 * <p>One binding passes through these classes in this order:
 *
 * <ol>
 *   <li>A {@link org.peerlog.datalog.engine.table.Subquery} drops it if it is a repeat, and
 *       otherwise puts it on the {@code Agenda}.
 *   <li>The {@code GoalTable} of its goal has it expanded, and gives the effects to a {@code
 *       Subgoal}, which knows where answers and tail calls go.
 *   <li>A rule that needs another call's answers is parked in that call's {@code CallTable}: a
 *       {@code JoinTable}, or for a negation or an aggregate, an {@code AwaitTable}. That table is
 *       the {@code Inbox} of those answers, and resumes the rule.
 * </ol>
 */
package org.peerlog.datalog.engine.table;
