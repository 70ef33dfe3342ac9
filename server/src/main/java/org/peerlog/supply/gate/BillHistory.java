package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.rules.TraceRules.CHANGE;
import static org.peerlog.supply.rules.TraceRules.END_OF_TAG;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.rules.Lots;
import org.peerlog.supply.rules.TraceRules;

/**
 * Keeps the lines that leave a peer's bills, since the lots that it has made still contain them. A
 * write that takes lines away is a <i>change</i>, and changes are numbered. The rows lie in {@code
 * lot_spelling}, which all rules with lots declare:
 *
 * <pre>
 * ""               " next"      the number of the next change
 * ""               " outside"   a non-member that a lost line named
 * change and part  input        supplier: a line that left that part's bill then
 * part             " lost"      a change that took lines from its bill
 * part             " changed"   one that took lines from it or from an own part within it
 * part             " was in"    an assembly whose bill this own part has left
 * part             " known"     "": it had a bill or was raw when it left one
 * part             " lot KEY"   the first change that the lot has seen
 * </pre>
 *
 * <p>Invariant: a lot is clear of a change only if it has a row that says so. One that came in the
 * same write, or through a node that kept no such row, contains the lines.
 */
final class BillHistory implements GateCheck {
  private static final String KEPT = "lot_spelling";
  private static final String LOT_INPUT = "lot_input";
  private static final String SHIPMENT = "shipment";
  private static final Value PEER = Value.of("");
  private static final Value NEXT = Value.of(" next");
  private static final Value OUTSIDE = Value.of(" outside");
  private static final Value LOST = Value.of(" lost");
  private static final Value CHANGED = Value.of(" changed");
  private static final Value WAS_IN = Value.of(" was in");
  private static final Value KNOWN = Value.of(" known");
  private static final Value ANY = Value.of("*");

  @Override
  public List<String> tables() {
    return List.of(BOM);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    boolean losesLines = write.staged.changes(BOM) && write.staged.removed(BOM).next();
    boolean changesLots = write.staged.changes(LOT_INPUT) || write.staged.changes(SHIPMENT);
    if (!(losesLines || changesLots)
        || !TraceRules.areIn(write.before.rules())
        || !TraceRules.areIn(write.after.rules())) {
      return;
    }
    Value next = first(write, PEER, NEXT);
    if (!write.after.hasRows(LOT_INPUT) && !write.after.hasRows(SHIPMENT)) {
      if (next != null) {
        forgetAll(write);
      }
      return;
    }
    if (next != null && changesLots) {
      RowSorter lots = write.staged.newSorter();
      listLots(write, write.staged.added(SHIPMENT), 0, 1, lots);
      listLots(write, write.staged.added(LOT_INPUT), 0, 1, lots);
      listLots(write, write.staged.added(LOT_INPUT), 2, 4, lots);
      markNewLots(write, lots.sorted(), next);
    }
    long number = next == null ? 1 : Long.parseLong(next.toString().substring(CHANGE.length()));
    if (losesLines && keepLostLines(write, change(number))) {
      write.history.remove(KEPT, PEER, NEXT, change(number));
      write.history.add(KEPT, PEER, NEXT, change(number + 1));
    }
  }

  /** These sort as their numbers do. */
  private static Value change(long number) {
    return Value.of(CHANGE + String.format(Locale.ROOT, "%012d", number));
  }

  /**
   * A part that no change has touched yet needs no marks, since each will be later than its lots.
   */
  private static void listLots(
      Proposal write, RowCursor added, int partColumn, int lotColumn, RowSorter lots) {
    Value lastPart = null;
    boolean hasChanged = false;
    while (added.next()) {
      Value[] row = added.row();
      if (partColumn != 0 && write.request.isAnotherMember(row[3])) {
        continue;
      }
      if (!row[partColumn].equals(lastPart)) {
        lastPart = row[partColumn];
        hasChanged = first(write, lastPart, CHANGED) != null;
      }
      if (hasChanged && row[lotColumn] instanceof Text lot && !lot.equals(ANY)) {
        lots.add(new Value[] {row[partColumn], Folding.keyOf(lot)}, null);
      }
    }
  }

  /** Sorted, each is looked up once, and near the last. */
  private static void markNewLots(Proposal write, RowCursor lots, Value next) {
    while (lots.next()) {
      Value part = lots.row()[0];
      if (!lots.isRepeat() && !wasRecorded(write, part, lots.row()[1])) {
        Value name = Value.of(" lot " + lots.row()[1]);
        if (first(write, part, name) instanceof Value ofAWithdrawnLot) {
          write.history.remove(KEPT, part, name, ofAWithdrawnLot);
        }
        write.history.add(KEPT, part, name, next);
      }
    }
  }

  private static boolean wasRecorded(Proposal write, Value part, Value lot) {
    Snapshot peer = write.staged.before();
    return Lots.has(peer, SHIPMENT, 0, part, lot, _ -> true)
        || Lots.has(peer, LOT_INPUT, 0, part, lot, _ -> true)
        || Lots.has(peer, LOT_INPUT, 2, part, lot, row -> !write.request.isAnotherMember(row[3]));
  }

  /** Returns whether there were any. A line whose quantity changes has not left. */
  private static boolean keepLostLines(Proposal write, Value change) {
    var changed = new RowSet(write.request.memory());
    Snapshot after = write.after.facts();
    for (RowCursor rows = write.staged.removed(BOM); rows.next(); ) {
      Value[] line = rows.row();
      if (first(after, BOM, line[0], line[1], line[2]) != null) {
        continue;
      }
      if (RowSet.isNew(changed.add(0, Row.of(line[0])))) {
        write.history.add(KEPT, line[0], LOST, change);
      }
      write.history.add(KEPT, Value.of(change + END_OF_TAG + line[0]), line[1], line[2]);
      if (isOwn(write, line[2])) {
        write.history.add(KEPT, line[1], WAS_IN, line[0]);
        if (write.before.has("raw", line[1]) || write.before.has(BOM, line[1])) {
          write.history.add(KEPT, line[1], KNOWN, PEER);
        }
        if (!line[2].equals(write.request.self())) {
          write.history.add(KEPT, PEER, OUTSIDE, line[2]);
        }
      }
    }
    for (int next = 0; next < changed.size(); next++) {
      Value part = changed.row(next).values()[0];
      write.history.add(KEPT, part, CHANGED, change);
      write.before.forEach(
          BOM,
          1,
          part,
          use -> {
            if (isOwn(write, use.row()[2])) {
              var _ = changed.add(0, Row.of(use.row()[0]));
            }
          });
      var _ =
          find(
              write.staged.before(),
              KEPT,
              new Value[] {part, WAS_IN},
              assembly -> {
                var _ = changed.add(0, Row.of(assembly));
                return false;
              });
    }
    return changed.size() > 0;
  }

  /** Whether the peer itself answers for that supplier's parts. */
  private static boolean isOwn(Proposal write, Value supplier) {
    return !write.request.isAnotherMember(supplier) || write.before.has("outside", supplier);
  }

  /** With no lot left, nothing contains the lines. */
  private static void forgetAll(Proposal write) {
    for (RowCursor rows = write.after.all(KEPT); rows.next(); ) {
      write.history.remove(KEPT, rows.row());
    }
  }

  private static @Nullable Value first(Proposal write, Value part, Value name) {
    return first(write.staged.before(), KEPT, part, name);
  }

  /** What follows the key in some row. */
  private static @Nullable Value first(Snapshot peer, String table, Value... key) {
    return find(peer, table, key, _ -> true);
  }

  private static @Nullable Value find(
      Snapshot peer, String table, Value[] key, Predicate<Value> test) {
    Index index = requireNonNull(FactRows.declaration(peer.program(), table)).indexes().getFirst();
    for (Page page = peer.read(index, key); ; page = page.rest().get()) {
      for (int row = 0; row < page.rows(); row++) {
        Value following = page.cells()[row * index.columns().size() + key.length];
        if (test.test(following)) {
          return following;
        }
      }
      if (page.rest() == null) {
        return null;
      }
    }
  }
}
