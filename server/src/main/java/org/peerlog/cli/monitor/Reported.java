package org.peerlog.cli.monitor;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a reader of all the digests so far believes. Each digest is a difference between two. Runs
 * are known by their digests' numbers.
 *
 * @param audits oldest first: those since each form was {@code compared}, and those that are {@link
 *     Unasked}
 * @param compared by form, the last run that compared all its rows
 * @param values by screen, the keys of the declared values
 */
record Reported(
    List<Open> open,
    List<FindingRow> expiring,
    List<Digest.Absence> outOfReach,
    List<PastAudit> audits,
    Map<String, Long> compared,
    Map<String, List<String>> values) {
  static final Reported NOTHING =
      new Reported(List.of(), List.of(), List.of(), List.of(), Map.of(), Map.of());

  /**
   * A finding, accepted or not.
   *
   * @param seen a run that saw all its uses. A bill that was lost later may hide some.
   * @param unknownSince the run in which the part's contents went out of sight, or 0
   * @param formerProducts those that the part has left since then; see also {@link #untoldIn}
   */
  record Open(
      FindingRow row, long seen, long unknownSince, List<String> formerProducts, Unasked unasked) {
    Open {
      formerProducts = List.copyOf(formerProducts);
      unasked = unasked.products().isEmpty() ? Unasked.NONE : unasked;
    }

    Open with(FindingRow row, long seen) {
      return new Open(row, seen, unknownSince, formerProducts, unasked);
    }

    Open alsoFormerlyIn(Collection<String> products) {
      List<String> all =
          Stream.concat(formerProducts.stream(), products.stream()).distinct().toList();
      return new Open(row, seen, unknownSince, all, unasked);
    }

    /**
     * The products in which a recall's or a screen's finding may have uses that its row lacks,
     * since a state of format 2 has dropped those that went behind a lost bill.
     */
    List<String> untoldIn() {
      return hasFormerProducts() ? List.of() : formerProducts;
    }

    Open withUntoldIn(List<String> products) {
      return hasFormerProducts() ? this : new Open(row, seen, unknownSince, products, unasked);
    }

    private boolean hasFormerProducts() {
      return row.isAudits() || row.isUnknown();
    }

    Open with(Unasked unasked) {
      return new Open(row, seen, unknownSince, formerProducts, unasked);
    }
  }

  /**
   * The products that have gained a part with unknown contents, and may have had its number with a
   * bill in the audits of some runs. Until {@link FormerBills} has said, that bill counts as lost.
   */
  record Unasked(List<String> products, long firstRun, long lastRun) {
    static final Unasked NONE = new Unasked(List.of(), 0, 0);

    Unasked and(List<String> more, long first, long last) {
      if (more.isEmpty()) {
        return this;
      }
      return products.isEmpty()
          ? new Unasked(more, first, last)
          : new Unasked(
              Stream.concat(products.stream(), more.stream()).distinct().toList(), firstRun, last);
    }

    boolean covers(PastAudit audit) {
      return firstRun <= audit.run() && audit.run() <= lastRun;
    }
  }

  /**
   * @param day its {@code today}, since a maker's rules may end a bill by the date; or empty
   */
  record PastAudit(long run, Map<String, Long> versions, String day) {}
}
