package org.peerlog.engine.collection;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Row;
import org.peerlog.value.RowBlock;

/**
 * The rows of an answer, encoded, in order of arrival. They are kept in blocks: on the heap at
 * first, and on disk once the account holds much. A user either looks rows up by their locations,
 * or takes them out block by block. Not thread-safe.
 *
 * <p>Invariant: only a few of the blocks on disk are in the process's resident memory.
 */
public final class RowBuffer {
  /** A location is a block's number, and then this many bits for the row's offset there. */
  private static final int OFFSET_BITS = 16;

  private static final int BLOCK_BYTES = 1 << OFFSET_BITS;

  /** A block has this much to spare, so that its last rows seldom make it grow. */
  private static final int SPARE_BYTES = 1 << 10;

  /** The room that a writer wants for a row's length. */
  private static final int LENGTH_BYTES = 10;

  private static final int MOST_RESIDENT_BLOCKS = 512;

  private final MemoryAccount memory;

  /** Null once taken. */
  private final List<@Nullable MemorySegment> full = new ArrayList<>(0);

  /** The number of rows in each full block. */
  private final IntList counts = new IntArrayList(0);

  /** Its array is charged twice, since a reader makes a copy. It becomes the full block. */
  private ByteWriter last = new ByteWriter(0);

  private int lastCount;
  private final BitSet resident = new BitSet(0);
  private int taken;

  public RowBuffer(MemoryAccount memory) {
    this.memory = memory;
  }

  /**
   * Returns the row's location.
   *
   * @throws MemoryLimitException if there is room neither on the heap nor on disk. The buffer may
   *     then be used no more.
   */
  public long add(Row row) {
    long location = (long) full.size() << OFFSET_BITS | last.size();
    append(row);
    spill(closeIfFull(), this);
    return location;
  }

  /**
   * For a buffer that another thread takes from under {@code lock}, which must therefore not be
   * held while the disk is written. Call it without that lock, and from one thread at a time.
   */
  public void addAll(List<Row> rows, Object lock) {
    for (Iterator<Row> left = rows.iterator(); left.hasNext(); ) {
      int closed;
      synchronized (lock) {
        while (left.hasNext() && last.size() < BLOCK_BYTES) {
          append(left.next());
        }
        closed = closeIfFull();
      }
      spill(closed, lock);
    }
  }

  /** As {@link #addAll(List, Object)}, in one copy. */
  public void addAll(RowBlock rows, Object lock) {
    int closed;
    synchronized (lock) {
      makeRoom(rows.length());
      last.putRaw(rows.bytes(), 0, rows.length());
      lastCount += rows.count();
      closed = closeIfFull();
    }
    spill(closed, lock);
  }

  private void append(Row row) {
    makeRoom(LENGTH_BYTES + row.length());
    last.putRow(row);
    lastCount++;
  }

  /** Only an answer that has filled a block gets room for a whole one at once. */
  private void makeRoom(int more) {
    int room = last.array().length;
    if (last.size() + more > room) {
      int wanted = full.isEmpty() ? Math.min(4 * room, BLOCK_BYTES) : BLOCK_BYTES;
      int larger = wanted + more + SPARE_BYTES;
      memory.resize(2L * room, 2L * larger);
      last = new ByteWriter(larger).putRaw(last.array(), 0, last.size());
    }
  }

  /** Returns the block's number, or -1 if it has room left. */
  private int closeIfFull() {
    if (last.size() < BLOCK_BYTES) {
      return -1;
    }
    full.add(MemorySegment.ofArray(last.array()).asSlice(0, last.size()));
    counts.add(lastCount);
    memory.release(last.array().length);
    last = new ByteWriter(0);
    lastCount = 0;
    return full.size() - 1;
  }

  /**
   * Valid until the next row is added.
   *
   * @throws MemoryLimitException if the row was on disk, and the account has been closed
   */
  public Row get(long location) {
    int number = (int) (location >>> OFFSET_BITS);
    int offset = (int) location & (BLOCK_BYTES - 1);
    if (number == full.size()) {
      return new ByteReader(last.array(), offset, last.size()).getRow(new Row());
    }
    MemorySegment block = requireNonNull(full.get(number));
    if (arrayOf(block) instanceof byte[] bytes) {
      return new ByteReader(bytes, offset, bytes.length).getRow(new Row());
    }
    try {
      makeResident(number);
      var start = new ByteReader(copy(block, offset, Math.min(5, block.byteSize() - offset)));
      int length = start.getInt();
      return new Row(copy(block, offset + start.position(), length), 0, length);
    } catch (IllegalStateException _) { // The request has just ended, on another thread.
      throw MemoryLimitException.nodeIsFull();
    }
  }

  /** Gives every row in its order, if none has been taken. A row is valid only during its call. */
  public void forEach(Consumer<Row> action) {
    for (int number = 0; number < full.size(); number++) {
      fullBlock(number).forEach(action);
    }
    new RowBlock(last.array(), last.size(), lastCount).forEach(action);
  }

  private RowBlock fullBlock(int number) {
    MemorySegment block = requireNonNull(full.get(number));
    try {
      byte[] bytes = arrayOf(block) instanceof byte[] own ? own : block.toArray(JAVA_BYTE);
      unload(block);
      return new RowBlock(bytes, (int) block.byteSize(), counts.getInt(number));
    } catch (IllegalStateException _) {
      throw MemoryLimitException.nodeIsFull();
    }
  }

  /** Null if the block is on disk. */
  private static byte @Nullable [] arrayOf(MemorySegment block) {
    return (byte[]) block.heapBase().orElse(null);
  }

  public boolean isEmpty() {
    return !hasFullBlock() && last.size() == 0;
  }

  public boolean hasFullBlock() {
    return taken < full.size();
  }

  /** Removes the oldest block, full or not, and returns its rows, which the caller may keep. */
  public RowBlock take() {
    if (hasFullBlock()) {
      RowBlock rows = fullBlock(taken);
      replace(taken++, null);
      return rows;
    }
    // A long answer that trickles would need a new block each time.
    var rows = new RowBlock(full.isEmpty() ? last.array() : last.toArray(), last.size(), lastCount);
    if (full.isEmpty()) {
      memory.release(2L * last.array().length);
      last = new ByteWriter(0);
    }
    last.clear();
    lastCount = 0;
    return rows;
  }

  /** Leaves a spilled segment to the system's page cache, until it is next read. */
  public static void unload(@Nullable MemorySegment segment) {
    if (segment != null && segment.isMapped()) {
      segment.unload();
    }
  }

  /** A copy on the disk, or null if there is no need or no room for one. */
  private @Nullable MemorySegment copyToDisk(MemorySegment block) {
    try {
      if (memory.shouldSpill()
          && memory.spill((int) block.byteSize()) instanceof MemorySegment disk) {
        unload(disk.copyFrom(block));
        return disk;
      }
      return null;
    } catch (IllegalStateException _) {
      throw MemoryLimitException.nodeIsFull();
    }
  }

  /**
   * Moves a full block to the disk if memory is short.
   *
   * @param number -1 for none
   */
  private void spill(int number, Object lock) {
    if (number < 0) {
      return;
    }
    MemorySegment filled;
    synchronized (lock) {
      filled = full.get(number);
    }
    if (filled != null && copyToDisk(filled) instanceof MemorySegment disk) {
      synchronized (lock) {
        if (number >= taken) {
          replace(number, disk);
        }
      }
    }
  }

  private void replace(int number, @Nullable MemorySegment next) {
    if (arrayOf(requireNonNull(full.set(number, next))) instanceof byte[] freed) {
      memory.release(freed.length);
    }
  }

  private void makeResident(int number) {
    if (!resident.get(number) && resident.cardinality() == MOST_RESIDENT_BLOCKS) {
      resident.stream().forEach(each -> unload(full.get(each)));
      resident.clear();
    }
    resident.set(number);
  }

  private static byte[] copy(MemorySegment block, long from, long length) {
    return block.asSlice(from, length).toArray(JAVA_BYTE);
  }
}
