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

  /** By number, or 0 for a row that is not in the table. Only growth reads them, and in order. */
  private final Ints hashes;

  /**
   * Open addressing. A slot is 0 if free. Otherwise it holds a row's number plus one, in the bits
   * of the hash that chose the slot, and the rest of that hash.
   */
  private Ints slots;

  private int slotCount;

  @SuppressWarnings("UnusedVariable") // Without it, the compiler would drop the loads.
  private long prefetched;

  public RowSet(MemoryAccount memory) {
    this.memory = memory;
    rows = new RowLog(memory);
    hashes = Ints.forLog(memory);
    slots = hashes; // Not read while there are no slots.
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
  private void prefetch(int[] coming, int count) {
    if (slotCount == 0) {
      return;
    }
    int mask = slotCount - 1;
    long loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += slots.get(coming[i] & mask);
    }
    for (int i = 0; i < count && slotCount > LARGE_TABLE_SLOTS; i++) {
      int entry = slots.get(coming[i] & mask);
      if (entry != 0 && mayBeOf(entry, coming[i])) {
        loaded += rows.touch(numberIn(entry));
      }
    }
    prefetched = loaded;
  }

  private int add(int hash, long tag, Row key, Row row) {
    if (size() >= (slotCount >> 2) * 3) {
      grow();
    }
    int slot = slotOf(hash, tag, key);
    int entry = slots.get(slot);
    if (entry != 0) {
      return ~numberIn(entry);
    }
    rows.write(tag, row);
    hashes.set(size(), hash);
    slots.set(slot, entryOf(hash, size(), slotCount));
    return rows.keepWritten();
  }

  /**
   * Keeps a row that need not be found again, and returns its number. This saves the wait for the
   * hash table's memory.
   */
  public int addUnindexed(Row row) {
    return rows.add(row);
  }

  /** The row's number, or -1 if it is absent. */
  public int find(long tag, Row row) {
    return slotCount == 0 ? -1 : numberIn(slots.get(slotOf(hash(tag, row), tag, row)));
  }

  public Row row(int number) {
    return row(number, new Row());
  }

  /** As {@link #row(int)}, but reusing a view. */
  public Row row(int number, Row view) {
    return rows.get(number, view);
  }

  public int size() {
    return rows.size();
  }

  /** Never 0. */
  private static int hash(long tag, Row key) {
    int hash = (int) key.hash(HashCommon.mix(SecretSeed.VALUE + tag));
    return hash == 0 ? 1 : hash;
  }

  private static int entryOf(int hash, int number, int slotCount) {
    return (hash & -slotCount) | (number + 1);
  }

  /** It is -1 for a free slot. */
  private int numberIn(int entry) {
    return (entry & (slotCount - 1)) - 1;
  }

  private boolean mayBeOf(int entry, int hash) {
    return ((entry ^ hash) & -slotCount) == 0;
  }

  /** The slot that holds the key, or else the free one where it belongs. */
  private int slotOf(int hash, long tag, Row key) {
    int slot = hash & (slotCount - 1);
    for (int entry; (entry = slots.get(slot)) != 0; slot = (slot + 1) & (slotCount - 1)) {
      if (mayBeOf(entry, hash) && rows.holds(numberIn(entry), tag, key)) {
        break;
      }
    }
    return slot;
  }

  /** Makes the table so large that one more row fills at most three quarters of it. */
  private void grow() {
    int count = Math.max(slotCount, FIRST_SLOTS);
    while (size() >= (count >> 2) * 3) {
      if (count == MOST_SLOTS) {
        throw MemoryLimitException.tooLarge();
      }
      count *= count < LARGE_TABLE_SLOTS ? 4 : 2;
    }
    if (count == slotCount) {
      return;
    }
    var larger = new Ints(memory, count);
    for (int number = 0; number < size(); number++) {
      int hash = hashes.get(number);
      if (hash != 0) {
        place(hash, number, larger, count);
      }
    }
    if (slotCount > 0) {
      slots.discard();
    }
    slots = larger;
    slotCount = count;
  }

  private static void place(int hash, int number, Ints table, int count) {
    int slot = hash & (count - 1);
    while (table.get(slot) != 0) {
      slot = (slot + 1) & (count - 1);
    }
    table.set(slot, entryOf(hash, number, count));
  }
}
