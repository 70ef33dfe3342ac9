package org.peerlog.supply.gate;

import static java.util.Comparator.comparing;
import static java.util.Comparator.nullsFirst;
import static org.peerlog.supply.gate.StandardTables.BOM;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.StagedRow;

/** Refuses a write that gives a line of a bill a second quantity, since both would count. */
final class QuantityCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.QUANTITIES;
  }

  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    int quantity = StandardTables.quantityColumn(write.after.rules());
    if (quantity < 1 || !write.staged.changes(BOM)) {
      return;
    }
    var left = new KeyGroups(write.after.all(BOM), quantity);
    for (var added = new KeyGroups(write.staged.added(BOM), quantity); added.hasNext(); ) {
      List<StagedRow> lines = left.take(added.key());
      var _ = added.skip();
      if (lines.size() > 1) {
        refuseRepeats(write, lines, quantity, notes);
      }
    }
  }

  /** A column that follows the quantity, such as a position, tells two lines apart. */
  private static void refuseRepeats(
      Proposal write, List<StagedRow> lines, int quantity, LoadNotes notes) {
    Map<List<Value>, StagedRow> firsts = new HashMap<>();
    lines.sort(comparing(StagedRow::origin, nullsFirst(RepeatedLines.IN_FILES)));
    for (StagedRow line : lines) {
      Value[] row = line.row();
      List<Value> rest = Arrays.asList(row).subList(quantity + 1, row.length);
      if (!(firsts.putIfAbsent(rest, line) instanceof StagedRow first
          && line.origin() instanceof Origin origin)) {
        continue;
      }
      notes.problem(
          origin,
          first.origin() instanceof Origin other
              ? ("%s in %s has another quantity on %s; keep the right one, or if both are needed,"
                      + " write their sum, or say repeated = sum in the mapping file")
                  .formatted(row[1], row[0], RepeatedLines.describe(write.request, other, origin))
              : ("quantity is %s, but %s in %s is stored with %s, and the two would be added up;"
                      + " use `peerlog sync` to replace the bill")
                  .formatted(row[quantity], row[1], row[0], write.quote(first.row()[quantity])));
    }
  }
}
