package org.peerlog.datalog.engine.collection;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.memory.Pages;
import org.peerlog.datalog.value.Row;

/**
 * Keeps rows, or any runs of bytes, numbered from 0. They are copied into a few arrays, where they
 * never change, so a view of one stays valid. The first arrays are plain, and the rest are {@link
 * Pages}. A row takes four bytes more than its own, and eight more again if its tag is not 0.
 */
public final class RowLog {
  private static final VarHandle TAGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // From its low bits up, a place has a row's length, its offset in its chunk, whether a tag lies
  // before it, and how many chunks after that of its group's first row it lies.
  private static final int OFFSET_BITS = 13;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int HAS_TAG = 1 << (2 * OFFSET_BITS);
  private static final int CHUNK_SHIFT = 2 * OFFSET_BITS + 1;

  /** A row begins at most one chunk. */
  private static final int GROUP_ROWS = 1 << (Integer.SIZE - CHUNK_SHIFT);

  /** A row of this length or more has its own chunk, and ends with that. */
  private static final int LONG_ROW_BYTES = OFFSET_MASK;

  private static final int FIRST_CHUNK_BYTES = 128;
  private static final int PLAIN_CHUNKS = 16;
  private static final byte[][] NO_CHUNKS = {};

  private final MemoryAccount memory;
  private final Ints places;
  private final Ints firstChunksOfGroups;
  private byte[][] plain = NO_CHUNKS;
  private @Nullable Pages rest;
  private int size;
  private int chunks;
  private int lastLength;
  private int lastUsed;

  public RowLog(MemoryAccount memory) {
    this.memory = memory;
    places = new Ints(memory);
    firstChunksOfGroups = new Ints(memory);
  }

  /** Returns its number. */
  public int add(Row row) {
    write(0, row);
    return keepWritten();
  }

  public Row get(int number, Row view) {
    int place = places.get(number);
    byte[] chunk = chunkOf(number, place);
    return view.wrap(chunk, offsetOf(place), endOf(place, chunk));
  }

  int size() {
    return size;
  }

  /** Copies the next row, which counts only after {@link #keepWritten}. */
  void write(long tag, Row row) {
    int before = tag == 0 ? 0 : Long.BYTES;
    makeRoom(before, row.length());
    int offset = lastUsed + before;
    byte[] chunk = last();
    if (tag != 0) {
      TAGS.set(chunk, lastUsed, tag);
    }
    System.arraycopy(row.bytes(), row.from(), chunk, offset, row.length());
    if (size % GROUP_ROWS == 0 && chunks > 1) {
      firstChunksOfGroups.set(size / GROUP_ROWS, chunks - 1);
    }
    int later = chunks - 1 - firstChunksOfGroups.get(size / GROUP_ROWS);
    if (later >= GROUP_ROWS || size == Integer.MAX_VALUE) {
      throw MemoryLimitException.tooLarge(); // Or else adds that failed have begun chunks too.
    }
    int length = Math.min(row.length(), LONG_ROW_BYTES);
    places.set(
        size, later << CHUNK_SHIFT | (tag == 0 ? 0 : HAS_TAG) | offset << OFFSET_BITS | length);
    lastUsed = offset + row.length();
  }

  /** Returns its number. Unlike all else here, it can't fail. */
  int keepWritten() {
    return size++;
  }

  /** Whether that row has this tag, and begins with the key. */
  boolean holds(int number, long tag, Row key) {
    int place = places.get(number);
    byte[] chunk = chunkOf(number, place);
    int offset = offsetOf(place);
    return ((place & HAS_TAG) == 0 ? 0 : (long) TAGS.get(chunk, offset - Long.BYTES)) == tag
        && key.length() <= endOf(place, chunk) - offset
        && key.isAt(chunk, offset);
  }

  /** Starts the load of a row. */
  byte touch(int number) {
    int place = places.get(number);
    return chunkOf(number, place)[offsetOf(place)];
  }

  /** Afterwards the row begins within the last chunk, even if it is empty. */
  private void makeRoom(int before, int length) {
    if (length >= LONG_ROW_BYTES) {
      addChunk(before + length);
    } else if (before + length >= Math.min(lastLength, Pages.PAGE_BYTES) - lastUsed) {
      long usual = Math.clamp(2L * lastLength, FIRST_CHUNK_BYTES, Pages.PAGE_BYTES);
      addChunk((int) Math.max(before + length, usual));
    }
  }

  private void addChunk(int length) {
    if (chunks < PLAIN_CHUNKS) {
      memory.reserve(length);
      if (chunks == plain.length) {
        plain = Arrays.copyOf(plain, Math.max(4, 2 * chunks));
      }
      plain[chunks] = new byte[length];
    } else {
      if (rest == null) {
        rest = new Pages(memory);
      }
      rest.add(length);
    }
    chunks++;
    lastLength = length;
    lastUsed = 0;
  }

  private byte[] last() {
    return rest == null ? plain[chunks - 1] : rest.toWrite(chunks - 1 - PLAIN_CHUNKS);
  }

  private byte[] chunkOf(int number, int place) {
    int chunk = firstChunksOfGroups.get(number / GROUP_ROWS) + (place >>> CHUNK_SHIFT);
    return chunk < plain.length ? plain[chunk] : requireNonNull(rest).toRead(chunk - PLAIN_CHUNKS);
  }

  private static int offsetOf(int place) {
    return (place >>> OFFSET_BITS) & OFFSET_MASK;
  }

  private static int endOf(int place, byte[] chunk) {
    int length = place & OFFSET_MASK;
    return length == LONG_ROW_BYTES ? chunk.length : offsetOf(place) + length;
  }
}
