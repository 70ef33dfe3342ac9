package org.peerlog.supply.gate;

import java.util.List;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.feed.Identifiers;

/** Refuses a blank lot, topic or value, and the inputs of lot {@code *}. No client may skip it. */
record TraceRowCheck(TraceTable table) implements GateCheck {
  @Override
  public List<String> tables() {
    return List.of(table.relation);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    List<String> names = StandardTables.columnNames(write.after.rules(), table.relation);
    for (RowCursor rows = write.staged.added(table.relation); rows.next(); ) {
      Value[] row = rows.row();
      for (int column : table.folded) {
        String text = Identifiers.visible(row[column].toString());
        if (text.isEmpty()) {
          notes.problem(
              rows,
              "%s is blank, so it would match nothing; fill it in".formatted(names.get(column)));
        } else if (table == TraceTable.LOT_INPUT
            && column == 1
            && text.length() == 1
            && TraceTable.keyOf(row[column]).equals(TraceTable.ANY)) {
          notes.problem(
              rows,
              "lot is *, but inputs belong to one lot; what is in every lot belongs in the bill");
        }
      }
    }
  }
}
