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

  static void stage(LoadRequest request, Staging attempt, Comparison lines) {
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
    }
  }
}
