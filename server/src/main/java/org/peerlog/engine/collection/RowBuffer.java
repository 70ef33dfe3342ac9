package org.peerlog.engine.collection;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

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
  private static final int MOST_RESIDENT_BLOCKS = 512;

  private final MemoryAccount memory;

  /** Null once taken. */
  private final List<@Nullable MemorySegment> full = new ArrayList<>(0);

  private final ByteWriter last = new ByteWriter(0);
  private final BitSet resident = new BitSet(0);
  private long reservedForLast;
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
    return add(row, /* maySpill= */ true);
  }

  /**
   * For a buffer that another thread takes from under {@code lock}, which must therefore not be
   * held while the disk is written. Call it without that lock, and from one thread at a time.
   */
  public void addAll(List<Row> rows, Object lock) {
    for (Iterator<Row> left = rows.iterator(); left.hasNext(); ) {
      int number;
      MemorySegment filled;
      synchronized (lock) {
        number = full.size();
        while (left.hasNext() && full.size() == number) {
          add(left.next(), /* maySpill= */ false);
        }
        filled = full.size() > number ? full.get(number) : null;
      }
      if (filled != null && spill(filled) instanceof MemorySegment disk) {
        synchronized (lock) {
          if (number >= taken) {
            full.set(number, disk);
            memory.release(filled.byteSize());
          }
        }
      }
    }
  }

  private long add(Row row, boolean maySpill) {
    long location = (long) full.size() << OFFSET_BITS | last.size();
    if (last.putRow(row).array().length > reservedForLast) {
      memory.reserve(2 * (last.array().length - reservedForLast)); // A reader makes a copy.
      reservedForLast = last.array().length;
    }
    if (last.size() >= BLOCK_BYTES) {
      closeBlock(maySpill);
    }
    return location;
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
    if (block.heapBase().orElse(null) instanceof byte[] bytes) {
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
    var row = new Row();
    for (int number = 0; number <= full.size(); number++) {
      for (var in = new ByteReader(bytesOf(number)); in.remaining() > 0; ) {
        action.accept(in.getRow(row));
      }
    }
  }

  private byte[] bytesOf(int number) {
    if (number == full.size()) {
      return last.toArray();
    }
    MemorySegment block = requireNonNull(full.get(number));
    try {
      byte[] bytes = block.toArray(JAVA_BYTE);
      unload(block);
      return bytes;
    } catch (IllegalStateException _) {
      throw MemoryLimitException.nodeIsFull();
    }
  }

  public boolean isEmpty() {
    return !hasFullBlock() && last.size() == 0;
  }

  public boolean hasFullBlock() {
    return taken < full.size();
  }

  /** Removes the oldest block, full or not, and returns its rows, which the caller may keep. */
  public List<Row> take() {
    byte[] bytes;
    if (hasFullBlock()) {
      MemorySegment block = requireNonNull(full.set(taken++, null));
      bytes = block.toArray(JAVA_BYTE);
      memory.release(block.isNative() ? 0 : bytes.length);
      unload(block);
    } else {
      bytes = last.toArray();
      last.clear();
    }
    List<Row> rows = new ArrayList<>();
    for (var in = new ByteReader(bytes); in.remaining() > 0; ) {
      rows.add(in.getRow(new Row()));
    }
    return rows;
  }

  /** Leaves a spilled segment to the system's page cache, until it is next read. */
  public static void unload(@Nullable MemorySegment segment) {
    if (segment != null && segment.isMapped()) {
      segment.unload();
    }
  }

  /** A copy on the disk, or null if there is no need or no room for one. */
  private @Nullable MemorySegment spill(MemorySegment block) {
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

  private void closeBlock(boolean maySpill) {
    if (maySpill
        && spill(MemorySegment.ofArray(last.array()).asSlice(0, last.size()))
            instanceof MemorySegment disk) {
      full.add(disk);
    } else {
      memory.reserve(last.size());
      full.add(MemorySegment.ofArray(last.toArray()));
    }
    last.clear();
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
