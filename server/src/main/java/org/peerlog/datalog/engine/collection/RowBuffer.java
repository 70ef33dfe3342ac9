package org.peerlog.datalog.engine.collection;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.memory.SpilledBytes;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;

/**
 * The rows of an answer, encoded, in order of arrival. They are kept in blocks: on the heap at
 * first, and on disk once the account holds much. A user either looks rows up by their locations,
 * or takes them out block by block. Not thread-safe.
 */
public final class RowBuffer {
  /** A location is a block's number, and then this many bits for the row's offset there. */
  private static final int OFFSET_BITS = 16;

  private static final int BLOCK_BYTES = 1 << OFFSET_BITS;

  /** A block has this much to spare, so that its last rows seldom make it grow. */
  private static final int SPARE_BYTES = 1 << 10;

  /** The room that a writer wants for a row's length. */
  private static final int LENGTH_BYTES = 10;

  /** A row on the disk that is no longer than this takes one read. */
  private static final int USUAL_ROW_BYTES = 256;

  private sealed interface Block {}

  private record OnHeap(RowBlock rows) implements Block {}

  private record OnDisk(SpilledBytes spilled, int length, int count) implements Block {
    byte[] read(int offset, int mostBytes) {
      return spilled.read(offset, offset + Math.min(mostBytes, length - offset));
    }

    RowBlock rows() {
      return new RowBlock(read(0, length), length, count);
    }
  }

  private final MemoryAccount memory;

  /** Null once taken. */
  private final List<@Nullable Block> full = new ArrayList<>(0);

  /** Its array is charged twice, since a reader makes a copy. It becomes the full block. */
  private ByteWriter last = new ByteWriter(0);

  private int lastCount;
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
    full.add(new OnHeap(new RowBlock(last.array(), last.size(), lastCount)));
    memory.release(last.array().length);
    last = new ByteWriter(0);
    lastCount = 0;
    return full.size() - 1;
  }

  /**
   * Valid until the next row is added.
   *
   * @throws MemoryLimitException if the row was on disk, and can't be read
   */
  public Row get(long location) {
    int number = (int) (location >>> OFFSET_BITS);
    int offset = (int) location & (BLOCK_BYTES - 1);
    if (number == full.size()) {
      return new ByteReader(last.array(), offset, last.size()).getRow(new Row());
    }
    return switch (requireNonNull(full.get(number))) {
      case OnHeap(RowBlock rows) ->
          new ByteReader(rows.bytes(), offset, rows.length()).getRow(new Row());
      case OnDisk block -> {
        byte[] bytes = block.read(offset, USUAL_ROW_BYTES);
        var in = new ByteReader(bytes);
        int end = in.getInt() + in.position();
        yield new Row(end <= bytes.length ? bytes : block.read(offset, end), in.position(), end);
      }
    };
  }

  /** Gives every row in its order, if none has been taken. A row is valid only during its call. */
  public void forEach(Consumer<Row> action) {
    for (int number = 0; number < full.size(); number++) {
      fullBlock(number).forEach(action);
    }
    new RowBlock(last.array(), last.size(), lastCount).forEach(action);
  }

  private RowBlock fullBlock(int number) {
    return switch (requireNonNull(full.get(number))) {
      case OnHeap(RowBlock rows) -> rows;
      case OnDisk block -> block.rows();
    };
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

  /** Whether {@link #take} would wait for the disk. */
  public boolean isNextOnDisk() {
    return hasFullBlock() && full.get(taken) instanceof OnDisk;
  }

  /** Brings the block that is taken next back to the heap. Call it without the taker's lock. */
  public void loadNext(Object lock) {
    int number;
    Block next;
    synchronized (lock) {
      number = taken;
      next = hasFullBlock() ? full.get(number) : null;
    }
    if (next instanceof OnDisk block) {
      memory.reserve(block.length);
      RowBlock rows = block.rows();
      synchronized (lock) {
        if (number == taken) {
          replace(number, new OnHeap(rows));
        } else {
          memory.release(block.length);
        }
      }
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
    Block filled;
    synchronized (lock) {
      filled = full.get(number);
    }
    if (filled instanceof OnHeap(RowBlock rows)
        && memory.shouldSpill()
        && memory.spill(rows.bytes(), rows.length()) instanceof SpilledBytes spilled) {
      synchronized (lock) {
        if (number >= taken) {
          replace(number, new OnDisk(spilled, rows.length(), rows.count()));
        }
      }
    }
  }

  private void replace(int number, @Nullable Block next) {
    if (full.set(number, next) instanceof OnHeap(RowBlock freed)) {
      memory.release(freed.bytes().length);
    }
  }
}
