package org.peerlog.engine.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * A set of rows of one width, each with a tag that is part of its identity, numbered in order of
 * arrival. Most sets stay tiny, so a hash index is built only once a set has grown.
 */
public final class RowSet {
  private static final int MAX_UNINDEXED = 8;
  private static final int ROW_OVERHEAD_BYTES = 40;
  private static final long[] NO_TAGS = {};
  private static final int[] NO_HASHES = {};

  private final int width;
  private final int keyWidth;
  private final Meter meter;
  private Value[] cells = Value.NONE;
  private long[] tags = NO_TAGS;
  private int[] hashes = NO_HASHES;

  /** Open addressing. An entry is a row's number plus one; 0 is free. */
  private int @Nullable [] index;

  private int size;

  public RowSet(int width, Meter meter) {
    this(width, width, meter);
  }

  /**
   * @param keyWidth how many leading columns tell rows apart; of the others, the first values to
   *     come are kept
   */
  public RowSet(int width, int keyWidth, Meter meter) {
    this.width = width;
    this.keyWidth = keyWidth;
    this.meter = meter;
  }

  /** Whether {@link #add} gave this for a row that was not there before. */
  public static boolean isNew(int added) {
    return added >= 0;
  }

  /** The number of the row that {@link #add} gave this for, new or not. */
  public static int numberOf(int added) {
    return added >= 0 ? added : ~added;
  }

  /**
   * Adds the row that starts at {@code from}. Returns its number if it is new, and the complement
   * of its number if not.
   */
  public int add(long tag, Value[] row, int from) {
    int hash = hash(tag, row, from);
    int[] slots = index;
    if (slots == null) {
      for (int i = 0; i < size; i++) {
        if (holds(i, hash, tag, row, from)) {
          return ~i;
        }
      }
    } else {
      int mask = slots.length - 1;
      int slot = hash & mask;
      for (; slots[slot] != 0; slot = (slot + 1) & mask) {
        if (holds(slots[slot] - 1, hash, tag, row, from)) {
          return ~(slots[slot] - 1);
        }
      }
      slots[slot] = size + 1;
    }
    append(hash, tag, row, from);
    if (slots == null ? size > MAX_UNINDEXED : 2 * size > slots.length) {
      reindex();
    }
    return size - 1;
  }

  public int size() {
    return size;
  }

  public int width() {
    return width;
  }

  /**
   * All rows, one after another. A later {@link #add} may move them to a new array, but never
   * changes this one's.
   */
  public Value[] cells() {
    return cells;
  }

  private int hash(long tag, Value[] row, int from) {
    long hash = tag;
    for (int i = 0; i < keyWidth; i++) {
      hash = HashCommon.mix(hash) + row[from + i].hashCode();
    }
    return (int) HashCommon.mix(hash);
  }

  private boolean holds(int number, int hash, long tag, Value[] row, int from) {
    if (hashes[number] != hash || tags[number] != tag) {
      return false;
    }
    for (int i = 0; i < keyWidth; i++) {
      if (!cells[number * width + i].equals(row[from + i])) {
        return false;
      }
    }
    return true;
  }

  private void append(int hash, long tag, Value[] row, int from) {
    if (size == hashes.length) {
      int capacity = Math.max(2, size < 1024 ? 4 * size : 2 * size);
      cells = Arrays.copyOf(cells, Math.multiplyExact(capacity, width));
      tags = Arrays.copyOf(tags, capacity);
      hashes = Arrays.copyOf(hashes, capacity);
    }
    long bytes = ROW_OVERHEAD_BYTES;
    for (int i = 0; i < width; i++) {
      Value value = row[from + i];
      cells[size * width + i] = value;
      bytes += Integer.BYTES + (value instanceof Text text ? text.utf8().length : Long.BYTES);
    }
    tags[size] = tag;
    hashes[size++] = hash;
    meter.charge(bytes);
  }

  private void reindex() {
    var slots = new int[Integer.highestOneBit(size) * (size < 4096 ? 8 : 4)];
    int mask = slots.length - 1;
    for (int number = 0; number < size; number++) {
      int slot = hashes[number] & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = number + 1;
    }
    index = slots;
  }
}
