package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.BillHistory.KEPT;
import static org.peerlog.supply.gate.BillHistory.earlier;
import static org.peerlog.supply.gate.StandardTables.LOT_INPUT;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;
import static org.peerlog.supply.gate.StoredMarks.NEW;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.rules.Lots;

/**
 * Marks the lots that a write names with the first {@linkplain BillHistory change} that each has
 * seen. Before the peer's first change there are no marks. After it every lot gets one, since an
 * input that comes later takes its age from it.
 *
 * <p>Invariant: a lot is no later than the write that first records it, than the day of any of its
 * shipments, or than a lot that it went into. While it is recorded, its mark never rises.
 */
final class LotMarks {
  private static final Value ANY = Value.of("*");

  /** Says that a lot's mark must be no later than this row's. */
  private static final Value BOUND = Value.of("?");

  private final Proposal write;
  private final Value next;
  private final NavigableMap<String, Value> days;

  /** The write's new inputs, as (part, lot, input, input's lot). */
  private final RowSorter inputs;

  /**
   * Rows of (part, lot, mark, the mark before the write), or with {@link #BOUND} in the last place.
   * They are sorted, so that memory does not grow with the write.
   */
  private RowSorter marks;

  private boolean hasBounds;

  /**
   * @param days the first change of each day that had one
   */
  LotMarks(Proposal write, Value next, NavigableMap<String, Value> days) {
    this.write = write;
    this.next = next;
    this.days = days;
    inputs = write.staged.newSorter();
    marks = write.staged.newSorter();
  }

  void update() {
    for (RowCursor rows = write.staged.added(SHIPMENT); rows.next(); ) {
      Value[] row = rows.row();
      if (keyOf(row[1]) instanceof Value lot) {
        Map.Entry<String, Value> day = days.ceilingEntry(row[3].toString());
        bound(row[0], lot, day == null ? next : day.getValue());
      }
    }
    for (RowCursor rows = write.staged.added(LOT_INPUT); rows.next(); ) {
      Value[] row = rows.row();
      Value lot = keyOf(row[1]);
      if (lot != null) {
        bound(row[0], lot, next);
      }
      if (keyOfOwnInput(row) instanceof Value input) {
        bound(row[2], input, next);
        if (lot != null) {
          inputs.add(new Value[] {row[0], lot, row[2], input}, null);
        }
      }
    }
    if (!hasBounds) {
      return;
    }
    while (hasBounds) {
      goOneLevelDown();
    }
    for (RowCursor lots = marks.sorted(); lots.next(); ) {
      save(lots.row());
    }
  }

  private void bound(Value part, Value lot, Value mark) {
    marks.add(new Value[] {part, lot, mark, BOUND}, null);
    hasBounds = true;
  }

  /** Null if the lot needs no mark. */
  private static @Nullable Value keyOf(Value lot) {
    return lot instanceof Text text && Folding.keyOf(text) instanceof Value key && !key.equals(ANY)
        ? key
        : null;
  }

  private @Nullable Value keyOfOwnInput(Value[] row) {
    return write.request.isAnotherMember(row[3]) ? null : keyOf(row[4]);
  }

  /** Only a mark that falls is passed on, so this ends even if lots contain each other. */
  private void goOneLevelDown() {
    var storedMarks = new StoredMarks(write, marks, row -> row[3].equals(BOUND));
    RowCursor rows = marks.sorted();
    RowCursor added = inputs.sorted();
    marks = write.staged.newSorter();
    hasBounds = false;
    for (boolean hasMore = rows.next(); hasMore; ) {
      Value[] lot = rows.row();
      byte[] sortKey = rows.sortKey(2);
      Value bound = next;
      Value[] settled = null;
      do {
        Value[] row = rows.row();
        bound = earlier(bound, row[2]);
        settled = row[3].equals(BOUND) ? settled : row;
        hasMore = rows.next();
      } while (hasMore && Arrays.equals(rows.sortKey(2), sortKey));
      Value stored = settled == null ? storedMarks.of(sortKey) : settled[3];
      Value mark = stored.equals(NEW) ? bound : earlier(bound, stored);
      marks.add(new Value[] {lot[0], lot[1], mark, stored}, null);
      if (!mark.equals(settled == null ? next : settled[2])) {
        while (added.nextWith(sortKey)) {
          bound(added.row()[2], added.row()[3], mark);
        }
        if (!stored.equals(NEW) && !stored.equals(mark)) {
          boundStoredInputs(lot[0], lot[1], mark);
        }
      }
    }
  }

  private void boundStoredInputs(Value part, Value lot, Value mark) {
    var _ =
        Lots.has(
            write.staged.before(),
            LOT_INPUT,
            0,
            part,
            lot,
            row -> {
              if (keyOfOwnInput(row) instanceof Value input) {
                bound(row[2], input, mark);
              }
              return false;
            });
  }

  private void save(Value[] lot) {
    if (!lot[2].equals(lot[3])) {
      Value name = StoredMarks.nameOf(lot[1]);
      if (!lot[3].equals(NEW)) {
        write.history.remove(KEPT, lot[0], name, lot[3]);
      }
      write.history.add(KEPT, lot[0], name, lot[2]);
    }
  }
}
