package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Match;

/**
 * Where a suspended rule goes on, once its call has an answer or has been decided.
 *
 * @param live the slots whose values were kept, as in {@link Branch#live}
 * @param match how the answer meets them
 */
public record ResumePoint(int[] live, Match match, Branch[] next) {}
