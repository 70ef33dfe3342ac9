package org.peerlog.datalog.engine.collection;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SecretSeed;

/**
 * A set of rows, numbered from 0 in order of arrival. Each row has a tag that is part of its
 * identity, and rows with the same tag have the same width.
 *
 * <p>Rows are copied into a few byte arrays, where they never move or change. So the garbage
 * collector has nothing to trace, and what {@link #row} returns stays valid. Every array is charged
 * to the query's account before it is allocated.
 */
public final class RowSet {
  private static final VarHandle TAGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // A row's location is one long: its chunk, then the offset of its tag there, then its length.
  private static final int OFFSET_BITS = 16;
  private static final int LENGTH_BITS = 28;

  private static final int LARGEST_CHUNK_BYTES = 1 << OFFSET_BITS;
  private static final int FIRST_CHUNK_BYTES = 128;

  /** Smaller tables grow fourfold, since rehashing costs more than their memory does. */
  private static final int LARGE_TABLE_SLOTS = 1 << 13;

  private static final long[] NO_LONGS = {};
  private static final byte[][] NO_CHUNKS = {};

  private final MemoryAccount memory;

  /** Open addressing. A slot holds a row's hash and then its number plus one, or 0 if free. */
  private long[] slots = NO_LONGS;

  private long[] locations = NO_LONGS;
  private int size;

  private byte[][] chunks = NO_CHUNKS;
  private int chunkCount;
  private byte[] chunk = Row.EMPTY.bytes();
  private int chunkUsed;

  @SuppressWarnings("UnusedVariable") // Without it, the compiler would drop the loads.
  private long prefetched;

  public RowSet(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Whether {@link #add} gave this result for a row that was not there before. */
  public static boolean isNew(int added) {
    return added >= 0;
  }

  /** The number of the row for which {@link #add} gave this result, new or not. */
  public static int numberOf(int added) {
    return added >= 0 ? added : ~added;
  }

  /** Returns the row's number if it is new, and the complement of its number if not. */
  public int add(long tag, Row row) {
    return add(tag, row, row);
  }

  /**
   * Adds a row that is told apart from others by its first columns alone, which are the key. Of
   * rows with equal keys, the first is kept.
   */
  public int add(long tag, Row key, Row row) {
    return add(hash(tag, key), tag, key, row);
  }

  /**
   * Adds the first rows together, with no tag, which lets their waits for memory overlap.
   *
   * @param numbers gets the number of each
   */
  public void addAll(Row[] rows, int count, int[] numbers) {
    for (int i = 0; i < count; i++) {
      numbers[i] = hash(0, rows[i]);
    }
    prefetch(numbers, count);
    for (int i = 0; i < count; i++) {
      numbers[i] = numberOf(add(numbers[i], 0, rows[i], rows[i]));
    }
  }

  /** Starts the loads that adding rows with these hashes will need, so that they overlap. */
  void prefetch(int[] hashes, int count) {
    if (size == 0) {
      return;
    }
    int mask = slots.length - 1;
    long loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += slots[hashes[i] & mask];
    }
    for (int i = 0; i < count; i++) {
      long entry = slots[hashes[i] & mask];
      if ((int) (entry >> Integer.SIZE) == hashes[i] && entry != 0) {
        long location = locations[(int) entry - 1];
        loaded += chunkOf(location)[offsetOf(location)];
      }
    }
    prefetched = loaded;
  }

  int add(int hash, long tag, Row key, Row row) {
    if (size >= (slots.length >> 2) * 3) {
      grow();
    }
    int slot = slotOf(hash, tag, key);
    if (slots[slot] != 0) {
      return ~((int) slots[slot] - 1);
    }
    locations[size] = append(tag, row);
    slots[slot] = (long) hash << Integer.SIZE | ++size;
    return size - 1;
  }

  /**
   * Keeps a row that need not be found again, and returns its number. This saves the wait for the
   * hash table's memory.
   */
  public int addUnindexed(Row row) {
    if (size == locations.length) {
      growLocations();
    }
    locations[size] = append(0, row);
    return size++;
  }

  /** Puts into the hash table the rows from that number on, which all came unindexed. */
  void indexFrom(int first) {
    fitSlots(locations.length);
    var view = new Row();
    for (int number = first; number < size; number++) {
      place((long) hash(0, row(number, view)) << Integer.SIZE | (number + 1));
    }
  }

  /** The row's number, or -1 if it is absent. */
  public int find(long tag, Row row) {
    return slots.length == 0 ? -1 : (int) slots[slotOf(hash(tag, row), tag, row)] - 1;
  }

  public Row row(int number) {
    return row(number, new Row());
  }

  /** As {@link #row(int)}, but reusing a view. */
  public Row row(int number, Row view) {
    long location = locations[number];
    int from = offsetOf(location) + Long.BYTES;
    return view.wrap(chunkOf(location), from, from + lengthOf(location));
  }

  public int size() {
    return size;
  }

  static int hash(long tag, Row key) {

    return (int) key.hash(HashCommon.mix(SecretSeed.VALUE + tag));
  }

  /** The slot that holds the key, or else the free one where it belongs. */
  private int slotOf(int hash, long tag, Row key) {
    int slot = hash & (slots.length - 1);
    for (long entry; (entry = slots[slot]) != 0; slot = (slot + 1) & (slots.length - 1)) {
      if ((int) (entry >> Integer.SIZE) == hash && holds(locations[(int) entry - 1], tag, key)) {
        break;
      }
    }
    return slot;
  }

  private boolean holds(long location, long tag, Row key) {
    byte[] bytes = chunkOf(location);
    int offset = offsetOf(location);
    return (long) TAGS.get(bytes, offset) == tag
        && key.length() <= lengthOf(location)
        && key.isAt(bytes, offset + Long.BYTES);
  }

  private long append(long tag, Row row) {
    int needed = Long.BYTES + row.length();
    if (needed > chunk.length - chunkUsed) {
      addChunk(
          Math.max(needed, Math.clamp(2L * chunk.length, FIRST_CHUNK_BYTES, LARGEST_CHUNK_BYTES)));
    }
    int offset = chunkUsed;
    TAGS.set(chunk, offset, tag);
    System.arraycopy(row.bytes(), row.from(), chunk, offset + Long.BYTES, row.length());
    chunkUsed += needed;
    return ((long) (chunkCount - 1) << OFFSET_BITS | offset) << LENGTH_BITS | row.length();
  }

  private void addChunk(int bytes) {
    memory.reserve(bytes);
    if (chunkCount == chunks.length) {
      chunks = Arrays.copyOf(chunks, Math.max(4, 2 * chunkCount));
    }
    chunk = new byte[bytes];
    chunks[chunkCount++] = chunk;
    chunkUsed = 0;
  }

  private void grow() {
    if (size == locations.length) {
      growLocations();
    }
    fitSlots(locations.length);
  }

  private void growLocations() {
    int factor = size < LARGE_TABLE_SLOTS / 4 * 3 ? 4 : 2;
    int rows = Math.max(6, Math.multiplyExact(size, factor));
    memory.reserve((long) Long.BYTES * rows);
    locations = Arrays.copyOf(locations, rows);
    memory.release((long) Long.BYTES * size);
  }

  /** Makes the table so large that this many rows fill three quarters of it. */
  private void fitSlots(int rows) {
    long[] old = slots;
    int count = Math.multiplyExact(rows / 3, 4);
    if (count <= old.length) {
      return;
    }
    memory.reserve((long) Long.BYTES * count);
    slots = new long[count];
    for (long entry : old) {
      if (entry != 0) {
        place(entry);
      }
    }
    memory.release((long) Long.BYTES * old.length);
  }

  private void place(long entry) {
    int slot = (int) (entry >> Integer.SIZE) & (slots.length - 1);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = entry;
  }

  private byte[] chunkOf(long location) {
    return chunks[(int) (location >>> (OFFSET_BITS + LENGTH_BITS))];
  }

  private static int offsetOf(long location) {
    return (int) (location >>> LENGTH_BITS) & (LARGEST_CHUNK_BYTES - 1);
  }

  private static int lengthOf(long location) {
    return (int) (location & ((1 << LENGTH_BITS) - 1));
  }
}
