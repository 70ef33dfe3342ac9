package org.peerlog.supply.trace;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.value.Value;

/**
 * One thing that is wrong with a part, and the edges by which it is reached.
 *
 * <p>Invariant: what it shows does not depend on the order in which its edges came.
 */
final class Finding {
  /**
   * @param maker as the bills name it
   * @param rest whatever else tells the form's findings apart
   */
  record Key(Value part, Value maker, Value status, List<Value> rest) {}

  final Key key;
  final IntList edges = new IntArrayList(1);

  /** The least of its edges' words, such as the spellings of one lot. */
  Value[] words;

  /** False if it may only mean that a missing peer's rows have not come. */
  boolean isSettled;

  /** An audit finds no fault with its own product for leading only round a loop. */
  boolean sparesItsStart = true;

  Finding(Key key, Value[] words) {
    this.key = key;
    this.words = words;
  }

  void add(int edge, Value[] itsWords) {
    if (edges.isEmpty() || edges.getInt(edges.size() - 1) != edge) {
      edges.add(edge);
    }
    words = Arrays.compare(itsWords, words) < 0 ? itsWords : words;
  }
}
