package org.peerlog.datalog.engine.collection;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.Pages;

/**
 * An endless array of ints, which are 0 until they are set. The first lie in one plain array, and
 * the rest in {@link Pages}. Memory is charged before it is taken.
 */
public final class Ints {
  private static final int[] NONE = {};

  private final MemoryAccount memory;
  private int[] first = NONE;
  private @Nullable Pages rest;
  private boolean isLog;

  public Ints(MemoryAccount memory) {
    this.memory = memory;
  }

  /** For an array whose length is known, which then lies in one piece if there is room. */
  public Ints(MemoryAccount memory, int length) {
    this.memory = memory;
    if (memory.allowsWholeTable((long) Integer.BYTES * length)) {
      resize(length);
    }
  }

  /** For one that is written in order, and then not used for a long time. It pages out first. */
  public static Ints forLog(MemoryAccount memory) {
    var log = new Ints(memory);
    log.isLog = true;
    return log;
  }

  public int get(int index) {
    if (index < first.length) {
      return first[index];
    }
    return rest == null ? 0 : rest.getInt(placeOf(index));
  }

  public void set(int index, int value) {
    if (index < first.length) {
      first[index] = value;
    } else {
      setLater(index, value);
    }
  }

  /** Gives back its memory. It may be used no more. */
  public void discard() {
    resize(0);
    if (rest != null) {
      rest.discard();
    }
  }

  private void setLater(int index, int value) {
    int longer = rest == null ? Growth.lengthFor(index, first.length, Integer.BYTES, memory) : 0;
    if (longer > 0) {
      resize(longer);
      first[index] = value;
      return;
    }
    if (rest == null) {
      rest = new Pages(memory, isLog);
    }
    rest.setInt(placeOf(index), value);
  }

  private long placeOf(int index) {
    return (long) Integer.BYTES * (index - first.length);
  }

  private void resize(int length) {
    memory.resize((long) Integer.BYTES * first.length, (long) Integer.BYTES * length);
    first = length == 0 ? NONE : Arrays.copyOf(first, length);
  }
}
