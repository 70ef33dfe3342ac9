package org.peerlog.datalog.engine.collection;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.Pages;

/**
 * An endless array of bytes, which are 0 until they are set. The first lie in one plain array, and
 * the rest in {@link Pages}. Memory is charged before it is taken.
 */
public final class Bytes {
  private static final byte[] NONE = {};

  private final MemoryAccount memory;
  private byte[] first = NONE;
  private @Nullable Pages rest;

  public Bytes(MemoryAccount memory) {
    this.memory = memory;
  }

  /** For an array whose length is known, which then lies in one piece if there is room. */
  public Bytes(MemoryAccount memory, int length) {
    this.memory = memory;
    if (memory.allowsWholeTable((long) Byte.BYTES * length)) {
      resize(length);
    }
  }

  public byte get(int index) {
    if (index < first.length) {
      return first[index];
    }
    return rest == null ? 0 : rest.getByte(placeOf(index));
  }

  public void set(int index, byte value) {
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

  private void setLater(int index, byte value) {
    int longer = rest == null ? Growth.lengthFor(index, first.length, Byte.BYTES, memory) : 0;
    if (longer > 0) {
      resize(longer);
      first[index] = value;
      return;
    }
    if (rest == null) {
      rest = new Pages(memory);
    }
    rest.setByte(placeOf(index), value);
  }

  private long placeOf(int index) {
    return (long) Byte.BYTES * (index - first.length);
  }

  private void resize(int length) {
    memory.resize((long) Byte.BYTES * first.length, (long) Byte.BYTES * length);
    first = length == 0 ? NONE : Arrays.copyOf(first, length);
  }
}
