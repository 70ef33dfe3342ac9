package org.peerlog.datalog.engine.collection;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SecretSeed;

/**
 * A set of rows, numbered from 0 in order of arrival, that may be larger than memory. The first are
 * kept on the heap. Once those take much of the node's memory, the rest go into a hash table that
 * is spilled to disk. That table is in partitions which grow one at a time, so no pause is long. No
 * row may begin with another.
 */
public final class SpillingRowSet {
  /** So many rows are added together, which lets their waits for memory overlap. */
  public static final int GROUP = 32;

  private static final int PARTITIONS = 64;

  /** A slot holds some bits of a row's hash, and then its location plus one. */
  private static final int LOCATION_BITS = 40;

  /** Whether to begin spilling is asked once for rows of so many bytes. */
  private static final int REVIEW_BYTES = 4096;

  private static final int ROW_OVERHEAD_BYTES = 32;

  private final MemoryAccount memory;
  private final RowSet onHeap;
  private final List<SpilledSlots> partitions = new ArrayList<>(0);

  /** Each row there follows its number. */
  private final RowBuffer spilled;

  private final ByteWriter numbered = new ByteWriter(0);
  private final int[] hashes = new int[GROUP];
  private int size;
  private int unreviewedBytes;

  /** How many of the last rows came by {@link #addDistinct}, and are not in the hash table yet. */
  private int unindexed;

  public SpillingRowSet(MemoryAccount memory) {
    this.memory = memory;
    this.spilled = new RowBuffer(memory);
    this.onHeap = new RowSet(memory);
  }

  public int size() {
    return size;
  }

  /**
   * Adds at most a {@link #GROUP} of rows.
   *
   * @param results gets what {@link RowSet#add} would give for each
   */
  public void addAll(List<Row> rows, int from, int count, int[] results) {
    index();
    if (!partitions.isEmpty()) {
      for (int i = 0; i < count; i++) {
        results[i] = addSpilled(rows.get(from + i));
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      Row row = rows.get(from + i);
      hashes[i] = RowSet.hash(0, row);
      unreviewedBytes += ROW_OVERHEAD_BYTES + row.length();
    }
    onHeap.prefetch(hashes, count);
    for (int i = 0; i < count; i++) {
      Row row = rows.get(from + i);
      results[i] = onHeap.add(hashes[i], 0, row, row);
    }
    review();
  }

  /**
   * As {@link #addAll}, for rows that are known to differ from each other, and from all that have
   * come this way since the last {@link #addAll}. They are indexed only if another of those
   * follows.
   */
  public void addDistinct(List<Row> rows, int from, int count, int[] results) {
    if (!partitions.isEmpty()) {
      addAll(rows, from, count, results);
      return;
    }
    for (int i = 0; i < count; i++) {
      Row row = rows.get(from + i);
      int found = onHeap.find(0, row);
      results[i] = found >= 0 ? ~found : onHeap.addUnindexed(row);
      unindexed += RowSet.isNew(results[i]) ? 1 : 0;
      unreviewedBytes += ROW_OVERHEAD_BYTES + row.length();
    }
    review();
  }

  private void index() {
    if (unindexed > 0) {
      onHeap.indexFrom(onHeap.size() - unindexed);
      unindexed = 0;
    }
  }

  private void review() {
    size = onHeap.size();
    if (unreviewedBytes > REVIEW_BYTES) {
      unreviewedBytes = 0;
      spillIfLarge();
    }
  }

  /** An equal row that stays valid, for one that has just been added under that number. */
  public Row lasting(int number, Row added) {
    return number < onHeap.size() ? onHeap.row(number) : added.copy();
  }

  /** Gives each row with its number. A row is valid only during its call, which must add none. */
  public void forEach(ObjIntConsumer<Row> action) {
    var view = new Row();
    for (int number = 0; number < onHeap.size(); number++) {
      action.accept(onHeap.row(number, view), number);
    }
    spilled.forEach(each -> action.accept(withoutNumber(each), each.reader().getFixedInt()));
  }

  private void spillIfLarge() {
    while (partitions.size() < PARTITIONS && (!partitions.isEmpty() || memory.shouldSpill())) {
      partitions.add(new SpilledSlots(memory, LOCATION_BITS));
    }
  }

  private int addSpilled(Row row) {
    int number = onHeap.find(0, row);
    if (number >= 0) {
      return ~number;
    }
    long hash = row.hash(SecretSeed.VALUE);
    SpilledSlots partition = partitions.get((int) hash & (PARTITIONS - 1));
    int at = partition.firstPlace(hash);
    for (long slot; (slot = partition.get(at)) != 0; at = partition.placeAfter(at)) {
      if ((slot ^ hash) >>> LOCATION_BITS == 0) {
        Row found = spilled.get((slot & ((1L << LOCATION_BITS) - 1)) - 1);
        if (withoutNumber(found).equals(row)) {
          return ~found.reader().getFixedInt();
        }
      }
    }
    if (size == Integer.MAX_VALUE) {
      throw MemoryLimitException.tooLarge();
    }
    numbered.clear();
    long location = spilled.add(numbered.putFixedInt(size).putRaw(row).asRow());
    partition.fill(at, hash >>> LOCATION_BITS << LOCATION_BITS | (location + 1));
    return size++;
  }

  private static Row withoutNumber(Row stored) {
    return new Row(stored.bytes(), stored.from() + Integer.BYTES, stored.to());
  }
}
