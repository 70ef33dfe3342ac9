package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.rules.TraceRules.CHANGE;
import static org.peerlog.supply.rules.TraceRules.END_OF_TAG;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.rules.TraceRules;

/**
 * Keeps the lines that leave a peer's bills, since the lots that it has made still contain them. A
 * write that takes lines away is a <i>change</i>, and changes are numbered. The rows lie in {@code
 * lot_spelling}, which all rules with lots declare:
 *
 * <pre>
 * ""               " next"      the number of the next change
 * ""               " day"       a day on which there were changes, and the first of them
 * ""               " outside"   a non-member that a lost line named
 * change and part  input        supplier: a line that left that part's bill then
 * part             " lost"      a change that took lines from its bill
 * part             " changed"   one that took lines from it or from an own part within it
 * part             " was in"    an assembly whose bill this own part has left
 * part             " known"     "": it had a bill or was raw when it left one
 * part             " bought"    a change, and a member whose line of this part left then
 * part             " lot KEY"   the first change that the lot has seen: see {@link LotMarks}
 * </pre>
 *
 * <p>Invariant: a lot is clear of a change only if it has a row that says so. One that came in the
 * same write, or through a node that kept no such row, or that only a customer records, contains
 * the lines.
 */
final class BillHistory implements GateCheck {
  static final String KEPT = "lot_spelling";
  static final String SHIPMENT = "shipment";
  private static final Value PEER = Value.of("");
  private static final Value NEXT = Value.of(" next");
  private static final Value OUTSIDE = Value.of(" outside");
  private static final Value LOST = Value.of(" lost");
  static final Value CHANGED = Value.of(" changed");
  private static final Value WAS_IN = Value.of(" was in");
  private static final Value KNOWN = Value.of(" known");
  private static final Value DAY = Value.of(" day");
  private static final Value BOUGHT = Value.of(" bought");

  /** A peer with no row in any of these has been emptied. */
  private static final List<String> OF_PARTS = List.of(BOM, "part", "raw", LOT_INPUT, SHIPMENT);

  @Override
  public List<String> tables() {
    return List.of(BOM);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (!TraceRules.areIn(write.before.rules()) || !TraceRules.areIn(write.after.rules())) {
      return;
    }
    var derived = new DerivedLines(write);
    boolean losesLines =
        (write.staged.changes(BOM) && write.staged.removed(BOM).next()) || derived.mayChange();
    boolean changesLots = write.staged.changes(LOT_INPUT) || write.staged.changes(SHIPMENT);
    if (OF_PARTS.stream()
            .anyMatch(table -> write.staged.changes(table) && write.staged.removed(table).next())
        && OF_PARTS.stream().noneMatch(write.after::hasRows)) {
      forgetAll(write);
      return;
    }
    if (!(losesLines || changesLots)) {
      return;
    }
    Value next = first(write, PEER, NEXT);
    NavigableMap<String, Value> days = firstChangeOfEachDay(write);
    if (next != null && changesLots) {
      new LotMarks(write, next, days).update();
    }
    long number = next == null ? 1 : Long.parseLong(next.toString().substring(CHANGE.length()));
    if (losesLines && keepLostLines(write, derived, change(number))) {
      write.history.remove(KEPT, PEER, NEXT, change(number));
      write.history.add(KEPT, PEER, NEXT, change(number + 1));
      if (days.ceilingKey(write.today.toString()) == null) {
        write.history.add(KEPT, PEER, DAY, Value.of(write.today + END_OF_TAG + change(number)));
      }
    }
  }

  private static NavigableMap<String, Value> firstChangeOfEachDay(Proposal write) {
    NavigableMap<String, Value> days = new TreeMap<>();
    forEach(
        write,
        PEER,
        DAY,
        row -> {
          String[] dayAndChange = row.toString().split(END_OF_TAG, 2);
          if (dayAndChange.length == 2) {
            days.put(dayAndChange[0], Value.of(dayAndChange[1]));
          }
        });
    return days;
  }

  /** These sort as their numbers do. */
  private static Value change(long number) {
    return Value.of(CHANGE + String.format(Locale.ROOT, "%012d", number));
  }

  /** Returns whether there were any. A line whose quantity changes has not left. */
  private static boolean keepLostLines(Proposal write, DerivedLines derived, Value change) {
    var changed = new RowSet(write.request.memory());
    Snapshot after = write.after.facts();
    RowCursor added = write.staged.added(BOM);
    for (RowCursor rows = write.staged.removed(BOM); rows.next(); ) {
      Value[] line = rows.row();
      // The merge spares a lookup for each new quantity.
      if (!added.nextWith(rows.sortKey(3))
          && first(after, BOM, line[0], line[1], line[2]) == null) {
        keep(write, line, change, changed);
        keepSeller(write, line, change);
      }
    }
    derived.forEachLost(
        line -> {
          keep(write, line, change, changed);
          if (write.before.has(BOM, 0, line[0], row -> Arrays.equals(row, 0, 3, line, 0, 3))) {
            keepSeller(write, line, change);
          }
        });
    for (int done = 0; done < changed.size(); ) {
      markAssemblies(write, changed, done, change);
      done = changed.size();
      for (RowCursor lines = derived.all(); lines.next(); ) {
        Value[] line = lines.row();
        if (changed.find(0, Row.of(line[1])) >= 0 && isOwn(write, line[2])) {
          var _ = changed.add(0, Row.of(line[0]));
        }
      }
    }
    return changed.size() > 0;
  }

  private static void keep(Proposal write, Value[] line, Value change, RowSet changed) {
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

  /** The peer may have sold lots of the part on. */
  private static void keepSeller(Proposal write, Value[] line, Value change) {
    if (!isOwn(write, line[2]) && !makes(write, line[1])) {
      write.history.add(KEPT, line[1], BOUGHT, Value.of(change + END_OF_TAG + line[2]));
      write.history.add(KEPT, line[1], CHANGED, change);
    }
  }

  /** Marks the parts from that place on, and adds those that they go into. */
  private static void markAssemblies(Proposal write, RowSet changed, int from, Value change) {
    for (int next = from; next < changed.size(); next++) {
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
      forEach(
          write,
          part,
          WAS_IN,
          assembly -> {
            var _ = changed.add(0, Row.of(assembly));
          });
    }
  }

  private static boolean makes(Proposal write, Value part) {
    return write.before.has(BOM, part)
        || write.before.find(
                BOM, List.of(1, 2), new Value[] {part, write.request.self()}, _ -> true)
            != null;
  }

  /** Whether the peer itself answers for that supplier's parts. */
  private static boolean isOwn(Proposal write, Value supplier) {
    return !write.request.isAnotherMember(supplier) || write.before.has("outside", supplier);
  }

  /** So that an emptied peer can take other rules. */
  private static void forgetAll(Proposal write) {
    for (RowCursor rows = write.after.all(KEPT); rows.next(); ) {
      write.history.remove(KEPT, rows.row());
    }
  }

  static void forEach(Proposal write, Value part, Value name, Consumer<Value> action) {
    var _ =
        find(
            write.staged.before(),
            KEPT,
            new Value[] {part, name},
            value -> {
              action.accept(value);
              return false;
            });
  }

  static Value earlier(Value change, Value other) {
    return change.toString().compareTo(other.toString()) <= 0 ? change : other;
  }

  static @Nullable Value earliest(Proposal write, Value part, Value name) {
    List<Value> changes = new ArrayList<>();
    forEach(write, part, name, changes::add);
    return changes.stream().reduce(BillHistory::earlier).orElse(null);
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
