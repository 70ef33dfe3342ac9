package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.COMING_LINE;

import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.supply.bills.Edits;

/**
 * What a sync of all bills from files with no first days does to the stored coming lines. Such
 * files can't say that a line is cancelled, so one that they lack stays, unless removals are
 * allowed.
 */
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
      var inBills = new KeyGroups(lines.after(BOM), UploadedUnits.KEY);
      var edits = new Edits(attempt);
      for (RowCursor stored = lines.snapshotBefore().all(COMING_LINE); stored.next(); ) {
        if (request.allowsRemovals() || inBills.has(stored.sortKey(UploadedUnits.KEY))) {
          edits.remove(COMING_LINE, stored.row());
        }
      }
      edits.stage();
      return true;
    }
    return false;
  }

  static void warnOfThoseThatStay(LoadRequest request, Comparison staged, LoadNotes notes) {
    for (RowCursor kept = staged.after(COMING_LINE); kept.next(); ) {
      notes.warning(
          request.firstSectionOf(BOM),
          ("the coming line of %s in %s stays, since these bills give no first days; if it is"
                  + " cancelled, sync once with removals allowed")
              .formatted(request.quote(kept.row()[1], null), request.quote(kept.row()[0], null)));
    }
  }
}
