package org.peerlog.supply.trace;

import java.util.SortedMap;
import java.util.TreeMap;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** How many parts have each declared value, in arrays that can spill. A value has a number. */
final class DeclaredValues {
  private static final int ENTRY_BYTES = 128;

  private final MemoryAccount memory;
  private final RowSet keys;
  private final RowSet spellings;
  private final Ints counts;

  // Both hold a number plus one.
  private final Ints spellingOf;
  private final Ints lastNode;

  /** Each is a non-member's part, tagged with a value. Several members may buy it. */
  private final RowSet bought;

  DeclaredValues(MemoryAccount memory) {
    this.memory = memory;
    keys = new RowSet(memory);
    spellings = new RowSet(memory);
    counts = new Ints(memory);
    spellingOf = new Ints(memory);
    lastNode = new Ints(memory);
    bought = new RowSet(memory);
  }

  int numberOf(Value key) {
    return RowSet.numberOf(keys.add(0, Row.of(key)));
  }

  /** For a member's part, all of whose edges must be judged in a row. */
  void countNode(int value, int node) {
    if (lastNode.get(value) != node + 1) {
      lastNode.set(value, node + 1);
      counts.set(value, counts.get(value) + 1);
    }
  }

  void countBought(int value, Value part, Value maker) {
    if (RowSet.isNew(bought.add(value, Row.of(part, maker)))) {
      counts.set(value, counts.get(value) + 1);
    }
  }

  /** The least is the one that is shown. */
  void noteSpelling(int value, Value spelling) {
    if (spellingOf.get(value) == 0 || spelling.compareTo(spellingOf(value)) < 0) {
      spellingOf.set(value, spellings.addUnindexed(Row.of(spelling)) + 1);
    }
  }

  private Value spellingOf(int value) {
    return spellings.row(spellingOf.get(value) - 1).reader().getValue();
  }

  SortedMap<String, Long> counts() {
    SortedMap<String, Long> all = new TreeMap<>();
    for (int value = 0; value < keys.size(); value++) {
      if (counts.get(value) > 0) {
        String spelling = spellingOf(value).toString();
        memory.reserve(ENTRY_BYTES + 2L * spelling.length());
        all.merge(spelling, (long) counts.get(value), Long::sum);
      }
    }
    return all;
  }
}
