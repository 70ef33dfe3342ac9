/**
 * dQSQ at one node: a net of subgoal tables and call tables, for one attempt of one query. Start at
 * {@link org.peerlog.engine.site.Site}, then follow a subquery through {@code Switchboard}, {@code
 * SubgoalTable}, {@code Interpreter} and {@code CallTable}.
 */
package org.peerlog.engine.site;
