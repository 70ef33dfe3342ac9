package org.peerlog.datalog.engine.collection;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.Pages;

/**
 * An endless array of longs, which are 0 until they are set. The first lie in one plain array, and
 * the rest in {@link Pages}. Memory is charged before it is taken.
 */
public final class Longs {
  private static final long[] NONE = {};

  private final MemoryAccount memory;
  private long[] first = NONE;
  private @Nullable Pages rest;

  public Longs(MemoryAccount memory) {
    this.memory = memory;
  }

  /** For an array whose length is known, which then lies in one piece if there is room. */
  public Longs(MemoryAccount memory, int length) {
    this.memory = memory;
    if (memory.allowsWholeTable((long) Long.BYTES * length)) {
      resize(length);
    }
  }

  public long get(int index) {
    if (index < first.length) {
      return first[index];
    }
    return rest == null ? 0 : rest.getLong(placeOf(index));
  }

  public void set(int index, long value) {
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

  private void setLater(int index, long value) {
    int longer = rest == null ? Growth.lengthFor(index, first.length, Long.BYTES, memory) : 0;
    if (longer > 0) {
      resize(longer);
      first[index] = value;
      return;
    }
    if (rest == null) {
      rest = new Pages(memory);
    }
    rest.setLong(placeOf(index), value);
  }

  private long placeOf(int index) {
    return (long) Long.BYTES * (index - first.length);
  }

  private void resize(int length) {
    memory.resize((long) Long.BYTES * first.length, (long) Long.BYTES * length);
    first = length == 0 ? NONE : Arrays.copyOf(first, length);
  }
}
