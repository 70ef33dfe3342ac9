package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;
import static org.peerlog.http.load.StandardTables.COMING_LINE;

import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.RowCursor;
import org.peerlog.store.load.Section;
import org.peerlog.store.load.Staging;

/** Removes an earlier file's coming lines when all bills are synced from files with no dates. */
final class OutdatedComingLines {
  private OutdatedComingLines() {}

  /** Returns whether the upload is such a sync. */
  static boolean stage(LoadRequest request, Staging attempt, Comparison lines) {
    boolean syncsBills =
        request.options().way() == WayIn.SECTIONS
            && request.sections().stream()
                .anyMatch(
                    section ->
                        section.relation().equals(BOM)
                            && section.mode() == Section.Mode.REPLACE
                            && section.where().isEmpty());
    if (syncsBills
        && !attempt.relations().contains(COMING_LINE)
        && attempt.program().relation("bill_changes") != null) {
      RowCursor stored = lines.snapshotBefore().all(COMING_LINE);
      for (boolean isFirst = true; stored.next(); isFirst = false) {
        if (isFirst) {
          attempt.begin(new Section(COMING_LINE, Section.Mode.REMOVE));
        }
        attempt.add(stored.row(), 0);
      }
      return true;
    }
    return false;
  }

  /** Such files can't say that a line is cancelled, so one that they lack is a removal to allow. */
  static void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    var lines = new KeyGroups(staged.after(BOM), LineUnits.KEY);
    for (RowCursor gone = staged.removed(COMING_LINE); !request.allowsRemovals() && gone.next(); ) {
      if (!lines.has(gone.sortKey(LineUnits.KEY))) {
        notes.needs("allow_removals");
        notes.problem(
            request.firstSectionOf(BOM),
            ("this would remove the coming line of %s in %s, since the bills have no first days;"
                    + " map columns.valid_from, or give coming_line.csv too")
                .formatted(request.quote(gone.row()[1], null), request.quote(gone.row()[0], null)));
      }
    }
  }
}
