package org.peerlog.engine.evaluation;

import org.peerlog.plan.Branch;
import org.peerlog.plan.Match;

/**
 * Where a suspended rule goes on, once its call has an answer or has been decided.
 *
 * @param live the slots whose values were kept, as in {@link Branch#live}
 * @param match how the answer meets them
 */
public record ResumePoint(int[] live, Match match, Branch[] next) {}
