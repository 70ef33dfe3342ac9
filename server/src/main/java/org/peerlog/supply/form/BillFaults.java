package org.peerlog.supply.form;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/**
 * Says what is wrong with a part's bill, once the {@link Bills} have been traced.
 *
 * @param product the number of the audit's one root, or -1
 * @param seen of the part that is being judged
 */
record BillFaults(Bills bills, int product, boolean isComplete, Viewpoint seen) {
  static final Fault NO_BILL = Reason.NO_BILL.saying("no bill of materials, and not listed as raw");
  static final Fault LOOP =
      Reason.LOOP.saying("its bill leads only round a loop, and to nothing raw");

  /**
   * The product need not lead to an end. If it leads only round a loop, then the other parts of
   * that loop are findings; so its own row does not depend on whether its suppliers can be read.
   */
  @Nullable Fault finding(int part) {
    if (gap(part) instanceof Fault why) {
      return why;
    }
    if (!bills.hasLines(part)) {
      return Reason.NO_BILL.saying("its maker shows no line of its bill");
    }
    return loop(part);
  }

  /**
   * A part from a non-member needs no bill. But one that it has must be whole, and lead somewhere.
   */
  @Nullable Fault findingIfBought(int part) {
    return gap(part) instanceof Fault why ? why : bills.hasLines(part) ? loop(part) : null;
  }

  private @Nullable Fault loop(int part) {
    if (part == product || bills.isTraced(part) || seen.leadsToUnreached()) {
      return null;
    }
    return isComplete
        ? LOOP
        : Reason.UNREAD_BILL.saying("its bill could not be followed to anything raw");
  }

  @Nullable Fault gap(int part) {
    if (!bills.tally().isWhole(part)) {
      return Reason.UNREAD_BILL.saying("its bill could not be read");
    }
    return bills.unreachedLine(part, seen) instanceof Value[] line
        ? Reason.UNREACHED_LINE.saying(
            "its bill has %.200s from %.200s, which the audit did not reach"
                .formatted(line[0], line[1]))
        : null;
  }

  /** False if the fault may only mean that a missing peer's rows have not come. */
  boolean isCertain(Fault fault) {
    return isComplete
        || (fault.reason() != Reason.UNREAD_BILL && fault.reason() != Reason.UNREACHED_LINE);
  }
}
