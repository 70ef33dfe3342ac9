package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.feed.LotNames;
import org.peerlog.supply.feed.LotNames.Doubt;

/**
 * The check of names, for a table's lots, topics and values. A lot of a doubtful form is taken if
 * the peer has stored one of that form for the part, since some makers do number their lots so.
 */
record FoldedNameCheck(TraceTable table) implements GateCheck {
  private record Habit(Value part, Doubt form) {}

  @Override
  public Check name() {
    return Check.NAMES;
  }

  @Override
  public List<String> tables() {
    return List.of(table.relation);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    List<String> names = StandardTables.columnNames(write.after.rules(), table.relation);
    Map<Habit, Boolean> habits = new HashMap<>();
    for (RowCursor rows = write.staged.added(table.relation); rows.next(); ) {
      Value[] row = rows.row();
      for (int column : table.folded) {
        if (row[column] instanceof Text text
            && problem(write, row, column, text.toString(), habits) instanceof String problem) {
          String message = names.get(column) + " " + problem;
          if (table == TraceTable.RESTRICTED && column == 1 && LotNames.isDash(text.toString())) {
            notes.warning(
                rows,
                names.get(column)
                    + " \""
                    + text
                    + "\" restricts nothing"); // Lists have it for a group.
          } else {
            notes.problem(rows, message);
          }
        }
      }
    }
  }

  private @Nullable String problem(
      Proposal write, Value[] row, int column, String text, Map<Habit, Boolean> habits) {
    if (table == TraceTable.DECLARATION || table == TraceTable.RESTRICTED) {
      return LotNames.problemOfValue(text);
    }
    if (LotNames.damage(text) instanceof String damage) {
      return damage;
    }
    if (!(LotNames.doubt(text) instanceof Doubt doubt)) {
      return null;
    }
    Value part = row[column == 4 ? 2 : table.part];
    boolean isUsual =
        doubt.mayBeAHabit
            && habits.computeIfAbsent(
                new Habit(part, doubt), habit -> isUsual(write.before, habit));
    return isUsual
        ? null
        : "\"%s\" %s; %s".formatted(text, doubt.words, advice(doubt, text, column));
  }

  private String advice(Doubt doubt, String text, int column) {
    if (doubt == Doubt.SEVERAL) {
      return "if so, give each lot a row of its own. If it is one, keep it whole, and skip the"
          + " check of names";
    }
    if (table == TraceTable.LOT_INPUT && column == 1) {
      return "write the lot's number";
    }
    return "write the lot's number, or * for any lot, as this does in the mapping file: %s { blank = [\"%s\"], defaults.%s = \"*\" }"
        .formatted(table.relation, text, column == 4 ? "input_lot" : "lot");
  }

  private static boolean isUsual(PeerState peer, Habit habit) {
    Fuel.spend(1, RowMemory.bytesOf(new Value[] {habit.part}));
    return has(peer, SHIPMENT, 0, 1, habit)
        || has(peer, LOT_INPUT, 0, 1, habit)
        || has(peer, LOT_INPUT, 2, 4, habit);
  }

  private static boolean has(PeerState peer, String table, int part, int lot, Habit habit) {
    return peer.has(
        table, part, habit.part, row -> LotNames.doubt(row[lot].toString()) == habit.form);
  }
}
