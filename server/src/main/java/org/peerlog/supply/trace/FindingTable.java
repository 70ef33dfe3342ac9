package org.peerlog.supply.trace;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * A form's findings by number, and the edges by which each is reached. They lie in arrays that can
 * spill, since every part may be one.
 *
 * <p>Invariant: what a finding shows does not depend on the order in which its edges came.
 */
final class FindingTable {
  private final MemoryAccount memory;
  private final RowSet keys;
  private final RowSet words;
  private final Ints wordsOf;
  private final IntLists edges;
  private final BitSet settled = new BitSet();
  private final BitSet ofItsStartToo = new BitSet();

  FindingTable(MemoryAccount memory) {
    this.memory = memory;
    keys = new RowSet(memory);
    words = new RowSet(memory);
    wordsOf = new Ints(memory);
    edges = new IntLists(memory);
  }

  /** Adds an edge to a finding that no missing peer could take away. */
  void addCertain(int edge, Finding.Key key, Value... itsWords) {
    add(edge, key, /* isSettled= */ true, /* sparesItsStart= */ false, itsWords);
  }

  void add(
      int edge, Finding.Key key, boolean isSettled, boolean sparesItsStart, Value... itsWords) {
    Row whole =
        Row.of(key.part(), key.maker(), key.status())
            .concat(Row.of(key.rest().toArray(Value.NONE)));
    int added = keys.add(0, whole);
    int number = RowSet.numberOf(added);
    if (RowSet.isNew(added)) {
      memory.reserve(1); // For the sets of bits.
    }
    if (RowSet.isNew(added)
        || Arrays.compare(itsWords, words.row(wordsOf.get(number)).values()) < 0) {
      wordsOf.set(number, RowSet.numberOf(words.add(0, Row.of(itsWords))));
    }
    edges.add(number, edge);
    if (isSettled) {
      settled.set(number);
    }
    if (!sparesItsStart) {
      ofItsStartToo.set(number);
    }
  }

  int size() {
    return keys.size();
  }

  Finding get(int number) {
    List<Value> key = List.of(keys.row(number).values());
    return new Finding(
        number,
        new Finding.Key(key.get(0), key.get(1), key.get(2), key.subList(3, key.size())),
        List.of(words.row(wordsOf.get(number)).values()),
        settled.get(number),
        !ofItsStartToo.get(number));
  }

  /** An edge may come more than once. */
  void forEachEdge(int finding, IntConsumer action) {
    edges.forEach(finding, action);
  }
}
