package org.peerlog.engine.origin;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerlog.engine.collection.RowBuffer;
import org.peerlog.engine.collection.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Row;
import org.peerlog.value.SecretSeed;

/**
 * The rows of an answer that have been sent, so that none is sent twice. The first are kept on the
 * heap. Once those take much of the node's memory, the rest go into a hash table that is spilled to
 * disk. That table is in partitions which grow one at a time, so no pause is long.
 *
 * <p>It also knows which of them the present attempt has found.
 */
final class DistinctRows {
  private static final int PARTITIONS = 64;
  private static final int FIRST_SLOTS = 16;

  /** A slot holds some bits of a row's hash, and then its location plus one. */
  private static final int LOCATION_BITS = 40;

  private final MemoryAccount memory;
  private final RowSet onHeap;
  private final List<Partition> partitions = new ArrayList<>(0);

  private final RowBuffer spilled;

  /** By a row's number. The bit is small beside what the set charges for the row. */
  private final BitSet foundOnHeap = new BitSet(0);

  private long size;
  private long found;

  private static final class Partition {
    MemorySegment slots;
    long size;

    /** By slot. */
    BitSet found = new BitSet(0);

    Partition(MemorySegment slots) {
      this.slots = slots;
    }
  }

  DistinctRows(MemoryAccount memory) {
    this.memory = memory;
    this.spilled = new RowBuffer(memory);
    this.onHeap = new RowSet(memory);
  }

  void startAttempt() {
    found = 0;
    foundOnHeap.clear();
    partitions.forEach(partition -> partition.found.clear());
  }

  /** Whether the present attempt has found every row that earlier ones did. */
  boolean areAllOfThisAttempt() {
    return found == size;
  }

  /** Adds the rows, and returns those that are new. */
  List<Row> addAll(List<Row> rows) {
    List<Row> fresh = new ArrayList<>(rows.size());
    for (Row row : rows) {
      if (partitions.isEmpty() ? addOnHeap(row) : addSpilled(row)) {
        size++;
        fresh.add(row);
      }
    }
    while (partitions.size() < PARTITIONS && (!partitions.isEmpty() || memory.shouldSpill())) {
      partitions.add(new Partition(allocate(FIRST_SLOTS * Long.BYTES)));
    }
    return fresh;
  }

  private boolean addOnHeap(Row row) {
    int added = onHeap.add(0, row);
    markFound(foundOnHeap, RowSet.numberOf(added));
    return RowSet.isNew(added);
  }

  private void markFound(BitSet marks, int index) {
    if (!marks.get(index)) {
      marks.set(index);
      found++;
    }
  }

  private boolean addSpilled(Row row) {
    int number = onHeap.find(0, row);
    if (number >= 0) {
      markFound(foundOnHeap, number);
      return false;
    }
    long hash = row.hash(SecretSeed.VALUE);
    Partition partition = partitions.get((int) hash & (PARTITIONS - 1));
    long mask = partition.slots.byteSize() / Long.BYTES - 1;
    long at = (hash >>> LOCATION_BITS) & mask;
    for (long slot; (slot = partition.slots.getAtIndex(JAVA_LONG, at)) != 0; at = (at + 1) & mask) {
      if ((slot ^ hash) >>> LOCATION_BITS == 0 && holds(slot, row)) {
        markFound(partition.found, (int) at);
        return false;
      }
    }
    partition.slots.setAtIndex(
        JAVA_LONG, at, hash >>> LOCATION_BITS << LOCATION_BITS | (spilled.add(row) + 1));
    markFound(partition.found, (int) at);
    if (++partition.size > mask / 4 * 3) {
      grow(partition);
    }
    return true;
  }

  private boolean holds(long slot, Row row) {
    return spilled.get((slot & ((1L << LOCATION_BITS) - 1)) - 1).equals(row);
  }

  private void grow(Partition partition) {
    MemorySegment old = partition.slots;
    MemorySegment slots = allocate(Math.toIntExact(2 * old.byteSize()));
    long mask = slots.byteSize() / Long.BYTES - 1;
    memory.reserve(old.byteSize() / Long.SIZE); // The marks take this much more than they did.
    var marks = new BitSet((int) mask + 1);
    for (int i = 0; i < old.byteSize() / Long.BYTES; i++) {
      long slot = old.getAtIndex(JAVA_LONG, i);
      long at = (slot >>> LOCATION_BITS) & mask;
      while (slot != 0 && slots.getAtIndex(JAVA_LONG, at) != 0) {
        at = (at + 1) & mask;
      }
      if (slot != 0) {
        slots.setAtIndex(JAVA_LONG, at, slot);
        marks.set((int) at, partition.found.get(i));
      }
    }
    RowBuffer.unload(old);
    partition.slots = slots;
    partition.found = marks;
  }

  /** When the disk has no room, the heap is used for as long as that has. */
  private MemorySegment allocate(int bytes) {
    if (memory.spill(bytes) instanceof MemorySegment mapped) {
      return mapped;
    }
    memory.reserve(bytes);
    return MemorySegment.ofArray(new long[Math.ceilDiv(bytes, Long.BYTES)]).asSlice(0, bytes);
  }
}
