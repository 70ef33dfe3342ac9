package org.peerlog.http.load;

import org.peerlog.bills.Provenance;
import org.peerlog.language.StandardRelease;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;

/** An export that was cut short or filtered looks like a file with most of its rows removed. */
final class RemovalGuard {
  private static final int FEWEST_GUARDED_ROWS = 100;

  private RemovalGuard() {}

  static void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    if (request.allowsRemovals() || request.options().way() != WayIn.SECTIONS) {
      return;
    }
    for (String relation : staged.relations()) {
      if (relation.equals(Provenance.RELATION)
          || (relation.equals(StandardRelease.UNITS)
              && staged.relations().contains(StandardTables.BOM))) {
        continue; // Sources and units go with their lines, which are guarded.
      }
      Comparison.Counts counts = staged.counts(relation);
      long stored = counts.stored().orElse(0);
      if (stored >= FEWEST_GUARDED_ROWS && 10 * counts.dropped() > stored) {
        notes.needs("allow_removals");
        notes.problem(
            new Origin(request.firstToReplace(relation), 0),
            "this would remove %d of the %d rows of %s, which is over a tenth"
                .formatted(counts.dropped(), stored, relation));
      }
    }
  }
}
