package org.peerlog.form;

import org.jspecify.annotations.Nullable;
import org.peerlog.value.Value;

/**
 * Says what is wrong with a part's bill, once the {@link Bills} have been traced.
 *
 * @param product the number of the audit's one root, or -1
 */
record BillFaults(Bills bills, int product, boolean isComplete) {
  static final String LOOP = "its bill leads only round a loop, and to nothing raw";

  /**
   * The product need not lead to an end. If it leads only round a loop, then the other parts of
   * that loop are findings; so its own row does not depend on whether its suppliers can be read.
   */
  @Nullable String finding(int part) {
    if (gap(part) instanceof String why) {
      return why;
    }
    if (!bills.hasLines(part)) {
      return "its maker shows no line of its bill";
    }
    if (part == product || bills.isTraced(part)) {
      return null;
    }
    return isComplete ? LOOP : "its bill could not be followed to anything raw";
  }

  @Nullable String gap(int part) {
    if (!bills.tally().isWhole(part)) {
      return "its bill could not be read";
    }
    return bills.unreachedLine(part) instanceof Value[] line
        ? "its bill has %.200s from %.200s, which the audit did not reach"
            .formatted(line[0], line[1])
        : null;
  }
}
