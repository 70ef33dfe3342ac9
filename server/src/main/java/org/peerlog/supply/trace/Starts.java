package org.peerlog.supply.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The asked peer's lots from which the walk begins, by number, in arrays that can spill. All the
 * spellings of a lot are one start.
 */
final class Starts {
  private static final Value SHIPPED = Value.of(1);

  private final RowSet keys;
  private final RowSet given;
  private final IntLists rowsOf;

  /**
   * @param lot the least of its spellings
   * @param calls the spellings under which the walk has asked about it
   * @param customers to the lot, as its shipment spells it
   */
  record Start(Value part, Value lot, List<Value> calls, SortedMap<Value, Value> customers) {}

  Starts(MemoryAccount memory) {
    keys = new RowSet(memory);
    given = new RowSet(memory);
    rowsOf = new IntLists(memory);
  }

  /**
   * @param row the lot as it travels and as it is written, a customer, and 1 if it was shipped
   */
  void add(Value part, Row row) {
    int start = RowSet.numberOf(keys.add(0, Row.of(part, Trace.folded(row.reader().getValue()))));
    rowsOf.add(start, given.addUnindexed(row));
  }

  int size() {
    return keys.size();
  }

  Value partOf(int start) {
    return keys.row(start).reader().getValue();
  }

  Start get(int start) {
    List<Value> calls = new ArrayList<>(1);
    var lots = new Value[1];
    SortedMap<Value, Value> customers = new TreeMap<>();
    rowsOf.forEach(
        start,
        number -> {
          Value[] row = given.row(number).values(4);
          lots[0] = calls.isEmpty() ? row[1] : Trace.least(lots[0], row[1]);
          if (!calls.contains(row[0])) {
            calls.add(row[0]);
          }
          if (row[3].equals(SHIPPED)) {
            customers.merge(row[2], row[1], Trace::least);
          }
        });
    return new Start(partOf(start), lots[0], calls, customers);
  }
}
