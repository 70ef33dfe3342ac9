package org.peerlog.engine.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * A set of rows of one width, each with a tag that is part of its identity, numbered in order of
 * arrival.
 *
 * <p>Its cost is the cache lines that it touches. So a row's hash sits beside its number, and a new
 * row is known to be new from one line; and since most sets stay tiny, those are plain lists.
 */
public final class RowSet {
  private static final int MAX_LISTED = 8;
  private static final int ROW_OVERHEAD_BYTES = 40;

  /**
   * A reference, and a share of the value's own headers, since some other set often holds it too.
   */
  private static final int CELL_OVERHEAD_BYTES = 20;

  private static final long[] NO_ENTRIES = {};

  private final int width;
  private final int keyWidth;
  private final @Nullable MemoryAccount memory;
  private Value[] cells = Value.NONE;

  /** Null for as long as all rows have the first one's tag. */
  private long @Nullable [] tags;

  private long firstTag;

  /**
   * Each is a hash, then a row's number plus one; 0 is free. A list at first, and then a table with
   * open addressing.
   */
  private long[] entries = NO_ENTRIES;

  private int size;

  public RowSet(int width, @Nullable MemoryAccount memory) {
    this(width, width, memory);
  }

  /**
   * @param keyWidth how many leading columns tell rows apart; of the others, the first values to
   *     come are kept
   */
  public RowSet(int width, int keyWidth, @Nullable MemoryAccount memory) {
    this.width = width;
    this.keyWidth = keyWidth;
    this.memory = memory;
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
    if (isFull()) {
      grow();
    }
    int hash = hash(tag, row, from);
    int slot = firstSlot(hash);
    for (long entry; (entry = entries[slot]) != 0; slot = (slot + 1) & (entries.length - 1)) {
      int number = (int) entry - 1;
      if ((int) (entry >> Integer.SIZE) == hash && holds(number, tag, row, from)) {
        return ~number;
      }
    }
    append(tag, row, from);
    entries[slot] = (long) hash << Integer.SIZE | size;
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

  private boolean isFull() {
    return entries.length <= MAX_LISTED ? size == entries.length : 2 * size >= entries.length;
  }

  private int firstSlot(int hash) {
    return entries.length <= MAX_LISTED ? 0 : hash & (entries.length - 1);
  }

  private int hash(long tag, Value[] row, int from) {
    long hash = tag;
    for (int i = 0; i < keyWidth; i++) {
      hash = HashCommon.mix(hash) + row[from + i].hashCode();
    }
    return (int) HashCommon.mix(hash);
  }

  private boolean holds(int number, long tag, Value[] row, int from) {
    if ((tags == null ? firstTag : tags[number]) != tag) {
      return false;
    }
    for (int i = 0; i < keyWidth; i++) {
      if (!cells[number * width + i].equals(row[from + i])) {
        return false;
      }
    }
    return true;
  }

  private void append(long tag, Value[] row, int from) {
    if (size == 0) {
      firstTag = tag;
    } else if (tags == null && tag != firstTag) {
      tags = new long[capacity()];
      Arrays.fill(tags, 0, size, firstTag);
    }
    if (tags != null) {
      tags[size] = tag;
    }
    long bytes = ROW_OVERHEAD_BYTES;
    for (int i = 0; i < width; i++) {
      Value value = row[from + i];
      cells[size * width + i] = value;
      bytes += CELL_OVERHEAD_BYTES + (value instanceof Text text ? text.utf8().length : 0);
    }
    size++;
    if (memory != null) {
      memory.reserve(bytes);
    }
  }

  private int capacity() {
    return entries.length <= MAX_LISTED ? entries.length : entries.length / 2;
  }

  private void grow() {
    long[] old = entries;
    entries =
        new long
            [old.length == 0
                ? MAX_LISTED / 2
                : old.length < MAX_LISTED
                    ? MAX_LISTED
                    : old.length == MAX_LISTED
                        ? 64
                        : old.length < 1 << 14 ? 4 * old.length : 2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        int slot = firstSlot((int) (entry >> Integer.SIZE));
        while (entries[slot] != 0) {
          slot = (slot + 1) & (entries.length - 1);
        }
        entries[slot] = entry;
      }
    }
    var roomier = new Value[Math.multiplyExact(capacity(), width)];
    System.arraycopy(cells, 0, roomier, 0, size * width);
    cells = roomier;
    if (tags != null) {
      tags = Arrays.copyOf(tags, capacity());
    }
  }
}
