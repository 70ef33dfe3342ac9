package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.BillHistory.KEPT;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.rules.Lots;
import org.peerlog.supply.rules.TraceRules;

/**
 * The {@linkplain LotMarks marks} that some lots had before a write. It reads all of a part's
 * stored lots, unless they are so many that a lookup of each wanted one costs less.
 */
final class StoredMarks {
  /** In place of the mark of a lot that was not recorded. */
  static final Value NEW = Value.of("");

  /** That of a recorded lot with no row, which is earlier than every change. */
  private static final Value EARLIEST = Value.of(TraceRules.CHANGE);

  private static final Value RECORDED = Value.of("?");
  private static final String LOT = " lot ";

  /** Looking one lot up in every table costs about as much as reading so many rows. */
  private static final int ROWS_PER_LOOKUP = 64;

  /** A table that records lots, and its columns for the part and the lot. */
  private record Place(String table, int part, int lot) {}

  private static final Place INPUTS = new Place(LOT_INPUT, 2, 4);
  private static final List<Place> PLACES =
      List.of(new Place(SHIPMENT, 0, 1), new Place(LOT_INPUT, 0, 1), INPUTS);

  private final Proposal write;
  private final Predicate<Value[]> isWanted;

  /** Rows of (part, lot, mark), or with {@link #RECORDED} in the last place. */
  private final RowSorter stored;

  private final RowCursor rest;
  private long rowsLeft;

  /**
   * @param lots rows that begin with a part and a lot's key
   * @param isWanted says which of those will be asked about
   */
  StoredMarks(Proposal write, RowSorter lots, Predicate<Value[]> isWanted) {
    this.write = write;
    this.isWanted = isWanted;
    stored = write.staged.newSorter();
    RowCursor again = lots.sorted();
    RowCursor ofPart = lots.sorted();
    for (var parts = new KeyGroups(lots.sorted()); parts.hasNext(); ) {
      byte[] sortKey = parts.key();
      Value part = parts.takeFirst().row()[0];
      long wanted = forEachWanted(ofPart, sortKey, _ -> {});
      if (wanted > 0 && !readAll(part, wanted * ROWS_PER_LOOKUP)) {
        var _ = forEachWanted(again, sortKey, lot -> lookUp(part, lot));
      }
    }
    rest = stored.sorted();
  }

  static Value nameOf(Value lot) {
    return Value.of(LOT + lot);
  }

  /**
   * A new lot may have the mark of one that was withdrawn, which this drops.
   *
   * @param sortKey that of a part and a lot. Each must be later than the last
   */
  Value of(byte[] sortKey) {
    boolean isRecorded = false;
    List<Value[]> marks = new ArrayList<>(0);
    while (rest.nextWith(sortKey)) {
      Value[] row = rest.row();
      if (row[2].equals(RECORDED)) {
        isRecorded = true;
      } else {
        marks.add(row);
      }
    }
    if (isRecorded) {
      return marks.stream().map(row -> row[2]).reduce(BillHistory::earlier).orElse(EARLIEST);
    }
    marks.forEach(row -> write.history.remove(KEPT, row[0], nameOf(row[1]), row[2]));
    return NEW;
  }

  /** Returns false if the part has more rows than that. */
  private boolean readAll(Value part, long mostRows) {
    rowsLeft = mostRows;
    for (Place place : PLACES) {
      Consumer<Value[]> keep =
          row -> {
            if (isOwn(place, row) && row[place.lot] instanceof Text lot) {
              add(part, Folding.keyOf(lot), RECORDED);
            }
          };
      if (!readAll(place.table, place.part, part, keep)) {
        return false;
      }
    }
    return readAll(
        KEPT,
        0,
        part,
        row -> {
          if (row[1].toString() instanceof String name && name.startsWith(LOT)) {
            add(part, Value.of(name.substring(LOT.length())), row[2]);
          }
        });
  }

  private boolean readAll(String table, int column, Value part, Consumer<Value[]> action) {
    return write.before.find(
            table,
            column,
            part,
            each -> {
              action.accept(each.row());
              return --rowsLeft < 0;
            })
        == null;
  }

  /** Gives each of a part's wanted lots once, and returns how many there are. */
  private long forEachWanted(RowCursor lots, byte[] part, Consumer<Value> action) {
    long count = 0;
    for (Value last = null; lots.nextWith(part); ) {
      Value[] row = lots.row();
      if (isWanted.test(row) && !row[1].equals(last)) {
        last = row[1];
        action.accept(last);
        count++;
      }
    }
    return count;
  }

  private void lookUp(Value part, Value lot) {
    if (PLACES.stream().anyMatch(place -> has(place, part, lot))) {
      add(part, lot, RECORDED);
    }
    BillHistory.forEach(write, part, nameOf(lot), mark -> add(part, lot, mark));
  }

  private boolean has(Place place, Value part, Value lot) {
    return Lots.has(
        write.staged.before(), place.table, place.part, part, lot, row -> isOwn(place, row));
  }

  private boolean isOwn(Place place, Value[] row) {
    return !place.equals(INPUTS) || !write.request.isAnotherMember(row[3]);
  }

  private void add(Value part, Value lot, Value mark) {
    stored.add(new Value[] {part, lot, mark}, null);
  }
}
