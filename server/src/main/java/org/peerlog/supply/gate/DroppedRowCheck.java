package org.peerlog.supply.gate;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;

/**
 * Refuses to drop a row that could give a finding, unless withdrawals are allowed. A row whose lot
 * or value is only written in another case stays. {@link CoveredDeclarationCheck} has the
 * declarations.
 */
record DroppedRowCheck(TraceTable table) implements GateCheck {
  private static final int ROWS_SHOWN = 3;

  /** None, so that it guards a table whatever its columns are. */
  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (table == TraceTable.DECLARATION
        || write.request.options().allowsWithdrawals()
        || !write.staged.removed(table.relation).next()) {
      return;
    }
    int width = StandardTables.columnNames(write.before.rules(), table.relation).size();
    var added = new KeyGroups(byFoldedRow(write, write.staged.added(table.relation)), width);
    var removed = new KeyGroups(byFoldedRow(write, write.staged.removed(table.relation)), width);
    List<String> shown = new ArrayList<>();
    long dropped = 0;
    while (removed.hasNext()) {
      if (added.has(removed.key())) {
        var _ = removed.skip();
        continue;
      }
      if (shown.size() < ROWS_SHOWN) {
        shown.add(
            Arrays.stream(removed.peek(), width, 2 * width)
                .map(Value::toString)
                .collect(joining(", ", "(", ")")));
      }
      dropped += removed.skip();
    }
    if (dropped > 0) {
      notes.needs("allow_withdrawals");
      notes.problem(
          write.request.firstSectionOf(table.relation),
          ("this would drop or change %d %s of %s, which could hide a finding: %s%s. To keep the"
                  + " stored rows, give them too, or only add, as load does")
              .formatted(
                  dropped,
                  dropped == 1 ? "row" : "rows",
                  table.relation,
                  write.quote(String.join(", ", shown)),
                  dropped > shown.size() ? " and %d more".formatted(dropped - shown.size()) : ""));
    }
  }

  /** Each row follows its folded form. */
  private RowCursor byFoldedRow(Proposal write, RowCursor rows) {
    RowSorter sorter = write.staged.newSorter();
    while (rows.next()) {
      Value[] row = rows.row();
      sorter.add(Stream.of(table.fold(row), row).flatMap(Stream::of).toArray(Value[]::new), null);
    }
    return sorter.sorted();
  }
}
