package org.peerlog.datalog.engine.collection;

import it.unimi.dsi.fastutil.HashCommon;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SecretSeed;

/**
 * A set of rows, numbered from 0 in order of arrival. Each row has a tag that is part of its
 * identity, and rows with the same tag have the same width.
 *
 * <p>Rows are copied into a {@link RowLog}. So the garbage collector has nothing to trace, and what
 * {@link #row} returns stays valid. On an account that allows paging, it may be larger than memory.
 */
public final class RowSet {
  /** Smaller tables grow fourfold, since rehashing costs more than their memory does. */
  private static final int LARGE_TABLE_SLOTS = 1 << 13;

  private static final int FIRST_SLOTS = 8;
  private static final int MOST_SLOTS = 1 << 30;

  private final MemoryAccount memory;
  private final RowLog rows;
  private final Longs locations;
  private int size;

  /** Open addressing. A slot holds a row's hash and then its number plus one, or 0 if free. */
  private Longs slots;

  private int slotCount;

  @SuppressWarnings("UnusedVariable") // Without it, the compiler would drop the loads.
  private long prefetched;

  public RowSet(MemoryAccount memory) {
    this.memory = memory;
    rows = new RowLog(memory);
    locations = new Longs(memory);
    slots = locations; // Not read while there are no slots.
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
  private void prefetch(int[] hashes, int count) {
    if (slotCount == 0) {
      return;
    }
    int mask = slotCount - 1;
    long loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += slots.get(hashes[i] & mask);
    }
    for (int i = 0; i < count && slotCount > LARGE_TABLE_SLOTS; i++) {
      long entry = slots.get(hashes[i] & mask);
      if ((int) (entry >> Integer.SIZE) == hashes[i] && entry != 0) {
        loaded += rows.touch(locations.get((int) entry - 1));
      }
    }
    prefetched = loaded;
  }

  private int add(int hash, long tag, Row key, Row row) {
    if (size >= (slotCount >> 2) * 3) {
      grow();
    }
    int slot = slotOf(hash, tag, key);
    long entry = slots.get(slot);
    if (entry != 0) {
      return ~((int) entry - 1);
    }
    locations.set(size, rows.add(tag, row));
    slots.set(slot, (long) hash << Integer.SIZE | (size + 1));
    return size++;
  }

  /**
   * Keeps a row that need not be found again, and returns its number. This saves the wait for the
   * hash table's memory.
   */
  public int addUnindexed(Row row) {
    locations.set(size, rows.add(0, row));
    return size++;
  }

  /** The row's number, or -1 if it is absent. */
  public int find(long tag, Row row) {
    return slotCount == 0 ? -1 : (int) slots.get(slotOf(hash(tag, row), tag, row)) - 1;
  }

  public Row row(int number) {
    return row(number, new Row());
  }

  /** As {@link #row(int)}, but reusing a view. */
  public Row row(int number, Row view) {
    return rows.get(locations.get(number), view);
  }

  public int size() {
    return size;
  }

  private static int hash(long tag, Row key) {
    return (int) key.hash(HashCommon.mix(SecretSeed.VALUE + tag));
  }

  /** The slot that holds the key, or else the free one where it belongs. */
  private int slotOf(int hash, long tag, Row key) {
    int slot = hash & (slotCount - 1);
    for (long entry; (entry = slots.get(slot)) != 0; slot = (slot + 1) & (slotCount - 1)) {
      if ((int) (entry >> Integer.SIZE) == hash
          && rows.holds(locations.get((int) entry - 1), tag, key)) {
        break;
      }
    }
    return slot;
  }

  /** Makes the table so large that one more row fills at most three quarters of it. */
  private void grow() {
    int count = Math.max(slotCount, FIRST_SLOTS);
    while (size >= (count >> 2) * 3) {
      if (count == MOST_SLOTS) {
        throw MemoryLimitException.tooLarge();
      }
      count *= count < LARGE_TABLE_SLOTS ? 4 : 2;
    }
    if (count == slotCount) {
      return;
    }
    var larger = new Longs(memory, count);
    for (int slot = 0; slot < slotCount; slot++) {
      long entry = slots.get(slot);
      if (entry != 0) {
        place(entry, larger, count);
      }
    }
    if (slotCount > 0) {
      slots.discard();
    }
    slots = larger;
    slotCount = count;
  }

  private static void place(long entry, Longs table, int count) {
    int slot = (int) (entry >> Integer.SIZE) & (count - 1);
    while (table.get(slot) != 0) {
      slot = (slot + 1) & (count - 1);
    }
    table.set(slot, entry);
  }
}
