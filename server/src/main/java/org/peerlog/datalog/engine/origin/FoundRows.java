package org.peerlog.datalog.engine.origin;

import java.util.BitSet;
import org.peerlog.datalog.memory.MemoryAccount;

/** Which numbered rows the present attempt has found, or has from an earlier attempt's walk. */
final class FoundRows {
  private final MemoryAccount memory;
  private final BitSet ofAttempt = new BitSet(0);
  private final BitSet ofWalk = new BitSet(0);

  FoundRows(MemoryAccount memory) {
    this.memory = memory;
  }

  void add(int number, boolean isOfWalk) {
    BitSet marks = isOfWalk ? ofWalk : ofAttempt;
    int before = marks.size();
    marks.set(number);
    if (marks.size() > before) {
      memory.reserve((marks.size() - before) / Byte.SIZE);
    }
  }

  void startAttempt() {
    ofAttempt.clear();
  }

  /** Later attempts will not go on with the walk, and so must find its rows again. */
  void forgetWalk() {
    ofWalk.clear();
  }

  int count() {
    var both = (BitSet) ofAttempt.clone();
    both.or(ofWalk);
    return both.cardinality();
  }
}
