package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.Arrays;

/**
 * Puts the oldest calls that a long walk has for one node into the order of their kept records'
 * files. Replies come in another order each night, so each few records would otherwise cost a read.
 * See journal/a-night-in-memory.md.
 *
 * <p>Invariant: it only changes the order of one batch, which all later calls wait for. So a record
 * that has changed, and lies at the files' end, does not hold back the parts below it.
 */
final class KeptOrder {
  /** So many take a worker about 15 ms. */
  private static final int MOST_CALLS = 1 << 16;

  /** If none of the first so many has a record, as on a first night, the rest are not looked up. */
  private static final int SAMPLED_CALLS = 32;

  private KeptOrder() {}

  /**
   * Returns how many the batch has, which is at least one unless the queue is empty.
   *
   * @param due the numbers of subgoals
   */
  static int sortBatch(IntArrayFIFOQueue due, WalkSubgoals subgoals, KeptTable table) {
    int batch = Math.min(due.size(), MOST_CALLS);
    var numbers = new int[batch];
    var keys = new long[batch];
    int count = 0;
    for (boolean hasAny = false; count < batch && (hasAny || count < SAMPLED_CALLS); count++) {
      numbers[count] = due.dequeueInt();
      keys[count] = table.keyOf(subgoals.subgoal(numbers[count]));
      hasAny = hasAny || table.mayHave(keys[count]);
    }
    var sorted = new long[count];
    for (int i = 0; i < count; i++) {
      table.prefetchAt(i, keys);
      sorted[i] = (long) table.blockOf(keys[i]) << Integer.SIZE | i;
    }
    Arrays.sort(sorted);
    for (int i = count - 1; i >= 0; i--) {
      due.enqueueFirst(numbers[(int) sorted[i]]);
    }
    return batch;
  }
}
