package org.peerlog.form;

import java.util.Arrays;
import org.peerlog.memory.MemoryAccount;

/** An array of ints that grows as it is written, and is charged before it does. The rest are 0. */
final class Ints {
  private final MemoryAccount memory;
  private int[] values = {};

  Ints(MemoryAccount memory) {
    this.memory = memory;
  }

  int get(int index) {
    return index < values.length ? values[index] : 0;
  }

  void set(int index, int value) {
    if (index >= values.length) {
      int before = values.length;
      int length = Math.max(64, 2 * index);
      memory.reserve((long) Integer.BYTES * length);
      values = Arrays.copyOf(values, length);
      memory.release((long) Integer.BYTES * before);
    }
    values[index] = value;
  }
}
