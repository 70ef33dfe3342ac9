package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntPredicate;
import org.peerlog.datalog.engine.wire.Heights;

/**
 * Every call in the records of one attempt's walk, with the height that its node gave for it. At
 * the walk's end it works out the true {@link Heights}, and names those that a node lacks.
 *
 * <p>Invariant: it sees only records, which any member may ask for. So a height owes nothing to a
 * peer that exports only to some.
 */
final class CallHeights {
  /** In place of a code: the reply had none, so that node is not to be taught. */
  static final int NOT_TOLD = -1;

  /** And for a call that its own node follows, in no round. */
  static final int FOLLOWED = -2;

  /** Of calls in a row. A deeper walk teaches nothing. */
  private static final int MOST_DEPTH = 120;

  private static final byte UNSEEN = 0;
  private static final byte BEGUN = 1;
  private static final int FIRST_HEIGHT = 2;

  // By call, in the order of their records.
  private final IntArrayList callers = new IntArrayList(0);
  private final IntArrayList callees = new IntArrayList(0);
  private final ByteArrayList codes = new ByteArrayList(0);

  /** By number, one more than the first call of its record, or zero. */
  private int[] firstCalls = IntArrays.EMPTY_ARRAY;

  interface Pupil {
    void teach(int caller, int callee, int code);
  }

  /** The calls of one record must come together. */
  void add(int caller, int callee, int code) {
    firstCalls = IntArrays.grow(firstCalls, Math.max(caller, callee) + 1);
    if (firstCalls[caller] == 0) {
      firstCalls[caller] = 1 + callees.size();
    }
    callers.add(caller);
    callees.add(callee);
    codes.add((byte) code);
  }

  int size() {
    return callees.size();
  }

  long memoryBytes() {
    return (long) Integer.BYTES * (firstCalls.length + 2L * callees.elements().length)
        + codes.elements().length;
  }

  /**
   * @param isLink all the links of a path come in one round, after the first
   */
  void teach(IntPredicate isLink, Pupil pupil) {
    var search = new Search(isLink);
    for (int call = 0; call < size() && !search.isTooDeep; call++) {
      var _ = search.heightOf(callers.getInt(call), 0);
    }
    for (int call = 0; call < size() && !search.isTooDeep; call++) {
      if (codes.getByte(call) >= 0) {
        int code = Heights.codeOf(search.heightOfCall(call, 0), search.isOnPath(call));
        if (code != codes.getByte(call)) {
          pupil.teach(callers.getInt(call), callees.getInt(call), code);
        }
      }
    }
  }

  /** Depth first. A call that closes a cycle counts for nothing. */
  private final class Search {
    private final IntPredicate isLink;

    /** By number. */
    private final byte[] states = new byte[firstCalls.length];

    private boolean isTooDeep;

    Search(IntPredicate isLink) {
      this.isLink = isLink;
    }

    int heightOf(int number, int depth) {
      isTooDeep |= depth > MOST_DEPTH;
      if (states[number] == UNSEEN && !isTooDeep) {
        states[number] = BEGUN;
        int height = 0;
        for (int call = firstCalls[number] - 1;
            call >= 0 && call < size() && callers.getInt(call) == number;
            call++) {
          if (states[callees.getInt(call)] != BEGUN) {
            int ownRound = codes.getByte(call) == FOLLOWED || isOnPath(call) ? 0 : 1;
            height = Math.max(height, ownRound + heightOfCall(call, depth + 1));
          }
        }
        states[number] = (byte) Math.min(FIRST_HEIGHT + height, Byte.MAX_VALUE);
      }
      return Math.max(0, states[number] - FIRST_HEIGHT);
    }

    int heightOfCall(int call, int depth) {
      int callee = callees.getInt(call);
      return heightOf(callee, depth) + (isLink.test(callee) && !isOnPath(call) ? 1 : 0);
    }

    boolean isOnPath(int call) {
      return isLink.test(callers.getInt(call)) && isLink.test(callees.getInt(call));
    }
  }
}
