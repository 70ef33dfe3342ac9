package org.peerlog.supply.gate;

import java.util.Set;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.supply.bills.Provenance;
import org.peerlog.supply.rules.StandardRelease;

/** An export that was cut short or filtered looks like a file with most of its rows removed. */
final class RemovalGuard {
  private static final int FEWEST_GUARDED_ROWS = 100;

  private static final Set<String> BESIDE_LINES =
      Set.of(StandardRelease.UNITS, StandardRelease.DIVISORS, StandardTables.COMING_LINE);

  private RemovalGuard() {}

  static void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    for (String relation : staged.relations()) {
      if (relation.equals(Provenance.RELATION)
          || (BESIDE_LINES.contains(relation) && staged.relations().contains(StandardTables.BOM))) {
        continue; // These go with the lines of bills, which are guarded.
      }
      Comparison.Counts counts = staged.counts(relation);
      long stored = counts.stored().orElse(0);
      if (refuses(request, staged, relation)) {
        notes.needs("allow_removals");
        notes.problem(
            new Origin(request.firstToReplace(relation), 0),
            "this would remove %d of the %d rows of %s, which is over a tenth"
                .formatted(counts.dropped(), stored, relation));
      }
    }
  }

  /** How many rows that are still in use a relation of any size may lose in one write. */
  static long usualLoss(long stored) {
    return Math.max(FEWEST_GUARDED_ROWS - 1, stored) / 10;
  }

  static boolean refuses(LoadRequest request, Comparison staged, String relation) {
    Comparison.Counts counts = staged.counts(relation);
    long stored = counts.stored().orElse(0);
    return request.options().way() == WayIn.SECTIONS
        && !request.allowsRemovals()
        && stored >= FEWEST_GUARDED_ROWS
        && 10 * counts.dropped() > stored;
  }
}
