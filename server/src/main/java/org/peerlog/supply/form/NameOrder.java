package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.peerlog.datalog.value.Row;

/**
 * Sorts parts as {@link Parts#compare} does. Each comparison of two names is two waits for memory,
 * so it sorts numbers that hold a few bytes of each name, and then the ties by their next bytes.
 */
final class NameOrder {
  private static final int STEP_BYTES = Integer.BYTES;
  private static final int FEW_PARTS = 8;

  private final Parts parts;
  private final int[] numbers;

  /** Each is some bytes of a name, and then the part's number. */
  private final long[] keys;

  private final Row view = new Row();

  private NameOrder(Parts parts, int[] numbers) {
    this.parts = parts;
    this.numbers = numbers;
    keys = new long[numbers.length];
  }

  static void sort(Parts parts, int[] numbers) {
    new NameOrder(parts, numbers).sort(0, numbers.length, 0);
  }

  /** The names in that range agree in their first so many bytes. */
  private void sort(int from, int to, int agreed) {
    if (to - from <= FEW_PARTS || !makeKeys(from, to, agreed)) {
      int[] some = Arrays.copyOfRange(numbers, from, to);
      IntArrays.mergeSort(some, parts::compare);
      System.arraycopy(some, 0, numbers, from, some.length);
      return;
    }
    Arrays.sort(keys, from, to);
    for (int i = from; i < to; i++) {
      numbers[i] = (int) keys[i];
    }
    int start = from;
    for (int end = from + 1; end <= to; end++) {
      if (end == to || (keys[end] ^ keys[start]) >>> Integer.SIZE != 0) {
        if (end - start > 1) {
          sort(start, end, agreed + STEP_BYTES);
        }
        start = end;
      }
    }
  }

  /** Returns false if some name is no short text, or if none has bytes left. */
  private boolean makeKeys(int from, int to, int agreed) {
    int longest = 0;
    for (int i = from; i < to; i++) {
      byte[] bytes = parts.row(numbers[i], view).bytes();
      int length = bytes[view.from()] - 1;
      if (length < 0) {
        return false;
      }
      int key = 0;
      for (int at = agreed; at < agreed + STEP_BYTES; at++) {
        key =
            key << Byte.SIZE | (at < length ? Byte.toUnsignedInt(bytes[view.from() + 1 + at]) : 0);
      }
      keys[i] = (long) (key ^ Integer.MIN_VALUE) << Integer.SIZE | numbers[i];
      longest = Math.max(longest, length);
    }
    return longest > agreed;
  }
}
