package org.peerlog.cli.monitor;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.cli.monitor.Reported.Unasked;

/**
 * Says since when the contents of each of one form's parts have been out of sight.
 *
 * <p>Invariant: the run that it gives is no earlier than the loss. A part whose contents nobody has
 * ever seen hides nothing that was told, and has 0.
 */
final class Losses {
  private final Map<FindingRow.Key, Open> open;
  private final long firstRun;
  private final long run;

  /** The audit's parts with unknown contents: by part and answering member, and by source. */
  private final Map<List<String>, Open> byAnswerer = new HashMap<>();

  private final Map<List<String>, Open> bySource = new HashMap<>();

  /** For each maker whose rules are too old for this form, since when they have been. */
  private final Map<String, Long> unreadSince = new HashMap<>();

  /**
   * @param open what is known so far. For a recall or a screen, that includes tonight's audit.
   * @param firstRun the last in which that form's answer was compared in full
   */
  Losses(String form, Map<FindingRow.Key, Open> open, long firstRun, long run) {
    this.open = open;
    this.firstRun = firstRun;
    this.run = run;
    for (Open each : open.values()) {
      FindingRow row = each.row();
      if (!row.doubts().isEmpty()) {
        byAnswerer.put(List.of(row.part(), row.maker()), each);
        bySource.put(row.source(), each);
      } else if (row.isUnread() && row.form().equals(form)) {
        unreadSince.merge(row.maker(), each.unknownSince(), Math::max);
      }
    }
  }

  Open opened(FindingRow row, long seen) {
    Open old = open.get(row.key());
    if (row.doubts().isEmpty() && !row.isUnknown()) {
      return new Open(row, seen, 0, old == null ? List.of() : old.untoldIn(), Unasked.NONE);
    }
    if (!row.isAudits()) {
      return openedInTrace(row, seen, old);
    }
    if (old == null) { // A bill is its maker's, whoever supplies the part.
      old = byAnswerer.get(List.of(row.part(), row.maker()));
    }
    if (old == null || old.row().reasons().isEmpty()) {
      // A part that passes has no row, so a bought one may be new, or may have been an assembly.
      return row.isBoughtWithoutBill()
          ? opened(row, seen, old, 0, Unasked.NONE.and(row.products(), firstRun, run - 1))
          : opened(row, seen, old, run, Unasked.NONE);
    }
    return old.row().doubts().equals(row.doubts())
        ? opened(
            row,
            seen,
            old,
            old.unknownSince(),
            old.unasked().and(row.notIn(old.row()), firstRun, run - 1))
        : opened(row, seen, old, run, old.unasked());
  }

  private static Open opened(
      FindingRow row, long seen, @Nullable Open old, long since, Unasked unasked) {
    var former = new TreeSet<String>();
    if (old != null && (since > 0 || !unasked.products().isEmpty())) {
      former.addAll(old.formerProducts());
      former.addAll(old.row().notIn(row));
    }
    return new Open(row, seen, since, List.copyOf(former), unasked);
  }

  /** The audit knows more of a part's past, but only where the present products lead to it. */
  private Open openedInTrace(FindingRow row, long seen, @Nullable Open old) {
    Open same =
        old != null && (old.row().gap().isEmpty() || old.row().gap().equals(row.gap()))
            ? old
            : null;
    if (row.isUnread() || row.part().isEmpty()) {
      long since = same != null ? same.unknownSince() : unreadSince.getOrDefault(row.maker(), run);
      return opened(row, seen, old, since, Unasked.NONE);
    }
    long known = same == null ? 0 : same.unknownSince();
    Unasked unasked = same == null ? Unasked.NONE : same.unasked();
    // An earlier release saved no products for a recall's unknown parts.
    List<String> gained =
        same == null
            ? row.products()
            : same.row().products().isEmpty() ? List.of() : row.notIn(same.row());
    if (bySource.get(row.source()) instanceof Open audited
        && audited.unasked().products().isEmpty()
        && isIn(audited, gained)) {
      return opened(row, seen, old, Math.max(known, audited.unknownSince()), unasked);
    }
    return old != null && same == null && !old.row().isUnread()
        ? opened(row, seen, old, run, unasked)
        : opened(row, seen, old, known, unasked.and(gained, firstRun, run - 1));
  }

  /** Whether the audit has the row's part as one with unknown contents, in all those products. */
  boolean isAuditedIn(FindingRow row, Collection<String> products) {
    return bySource.get(row.source()) instanceof Open audited && isIn(audited, products);
  }

  private static boolean isIn(Open audited, Collection<String> products) {
    List<String> its = audited.row().products();
    return (products.size() > 1 ? new HashSet<>(its) : its).containsAll(products);
  }
}
