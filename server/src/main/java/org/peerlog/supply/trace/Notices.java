package org.peerlog.supply.trace;

import java.util.function.Consumer;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** The notices that a recall has heard of, by what they are about, in arrays that can spill. */
final class Notices {
  /** In place of a node, for one of the asked peer's {@code own_notice}. */
  static final int OWN = -1;

  private final RowSet all;
  private final Ints nodeOf;
  private final RowSet parts;

  /** Each is an issuer, a part and a maker, and may go on with a lot's key. */
  private final RowSet subjects;

  private final IntLists bySubject;

  /**
   * @param lot as its issuer gave it
   * @param node one whose record has it
   */
  record Notice(Value issuer, Value id, Value part, Value maker, Value lot, Value kind, int node) {}

  Notices(MemoryAccount memory) {
    all = new RowSet(memory);
    nodeOf = new Ints(memory);
    parts = new RowSet(memory);
    subjects = new RowSet(memory);
    bySubject = new IntLists(memory);
  }

  /**
   * @param row its id, part, maker, lot and kind
   */
  void add(Value issuer, Row row, int node) {
    int added = all.add(0, Row.of(issuer).concat(row));
    if (RowSet.isNew(added) || node == OWN) {
      nodeOf.set(RowSet.numberOf(added), node);
    }
    if (RowSet.isNew(added)) {
      Notice notice = get(added);
      var _ = parts.add(0, Row.of(notice.part));
      Row subject = Row.of(issuer, notice.part, notice.maker);
      bySubject.add(RowSet.numberOf(subjects.add(0, subject)), added);
      Row ofLot = subject.concat(Row.of(Trace.folded(notice.lot)));
      bySubject.add(RowSet.numberOf(subjects.add(1, ofLot)), added);
    }
  }

  boolean mayBeFor(Row part) {
    return parts.find(0, part) >= 0;
  }

  /**
   * Gives those that may be for a lot: all if it is {@code *}, and else its own and those for any.
   *
   * @param lot a folded key
   */
  void forEach(Value issuer, Value part, Value maker, Value lot, Consumer<Notice> action) {
    int any = subjects.find(0, Row.of(issuer, part, maker));
    if (any < 0 || lot.equals(Records.ANY_LOT)) {
      bySubject.forEach(any, number -> action.accept(get(number)));
      return;
    }
    for (Value named : new Value[] {lot, Records.ANY_LOT}) {
      int subject = subjects.find(1, Row.of(issuer, part, maker, named));
      bySubject.forEach(subject, number -> action.accept(get(number)));
    }
  }

  private Notice get(int number) {
    Value[] row = all.row(number).values(6);
    return new Notice(row[0], row[1], row[2], row[3], row[4], row[5], nodeOf.get(number));
  }
}
