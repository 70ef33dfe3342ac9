package org.peerlog.supply.form;

import java.util.BitSet;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Value;

/** Knows which numbered groups are whole: one count has come, and exactly that many rows. */
final class Tally {
  private static final int CONFLICTING = -1;

  private final BitSet counted = new BitSet();

  /** Nearly all counts are 0, since rows come in packs, and those are not written. */
  private final Ints expected;

  private final Ints sizes;

  Tally(MemoryAccount memory) {
    expected = new Ints(memory);
    sizes = new Ints(memory);
  }

  /** A second count is a conflict, and so is one that is no count. */
  void expect(int group, Value count) {
    long claimed = count instanceof Int number ? number.value() : -1;
    boolean isSound = !counted.get(group) && claimed >= 0 && claimed < Integer.MAX_VALUE;
    counted.set(group);
    if (!isSound || claimed > 0) {
      expected.set(group, isSound ? (int) claimed : CONFLICTING);
    }
  }

  /** As {@link #expect}, for a count of 0. */
  void expectNone(int group) {
    if (counted.get(group)) {
      expected.set(group, CONFLICTING);
    }
    counted.set(group);
  }

  boolean hasCount(int group) {
    return counted.get(group);
  }

  /** Whether that count has come already, and no other. */
  boolean expects(int group, Value count) {
    return hasCount(group) && count.equals(Value.of(expected.get(group)));
  }

  void countRow(int group) {
    sizes.set(group, sizes.get(group) + 1);
  }

  int size(int group) {
    return sizes.get(group);
  }

  boolean isWhole(int group) {
    return group >= 0 && counted.get(group) && expected.get(group) == sizes.get(group);
  }
}
