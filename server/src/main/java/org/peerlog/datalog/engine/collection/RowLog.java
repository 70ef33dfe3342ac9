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
 * Keeps rows, or any runs of bytes, each found again by its location. They are copied into a few
 * arrays, where they never change, so a view of one stays valid. The first arrays are plain, and
 * the rest are {@link Pages}.
 */
public final class RowLog {
  private static final VarHandle TAGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // A location is a chunk, then an offset there, and then a length. A longer row has its own chunk.
  private static final int OFFSET_BITS = 13;
  private static final int LENGTH_BITS = 28;
  private static final int MOST_CHUNKS = 1 << (Long.SIZE - OFFSET_BITS - LENGTH_BITS);

  private static final int FIRST_CHUNK_BYTES = 128;
  private static final int PLAIN_CHUNKS = 16;
  private static final byte[][] NO_CHUNKS = {};

  private final MemoryAccount memory;
  private byte[][] plain = NO_CHUNKS;
  private @Nullable Pages rest;
  private int chunks;
  private int lastLength;
  private int lastUsed;

  public RowLog(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns its location. */
  public long add(Row row) {
    long location = allot(0, row.length());
    System.arraycopy(row.bytes(), row.from(), last(), offsetOf(location), row.length());
    return location;
  }

  public Row get(long location, Row view) {
    int from = offsetOf(location);
    return view.wrap(chunkOf(location), from, from + lengthOf(location));
  }

  /** The tag lies before the row. */
  long add(long tag, Row row) {
    long location = allot(Long.BYTES, row.length());
    byte[] chunk = last();
    TAGS.set(chunk, offsetOf(location) - Long.BYTES, tag);
    System.arraycopy(row.bytes(), row.from(), chunk, offsetOf(location), row.length());
    return location;
  }

  /** Whether the row there has this tag, and begins with the key. */
  boolean holds(long location, long tag, Row key) {
    byte[] chunk = chunkOf(location);
    int offset = offsetOf(location);
    return (long) TAGS.get(chunk, offset - Long.BYTES) == tag
        && key.length() <= lengthOf(location)
        && key.isAt(chunk, offset);
  }

  /** Starts the load of a row that has a tag. */
  byte touch(long location) {
    return chunkOf(location)[offsetOf(location) - 1];
  }

  private long allot(int before, int length) {
    if (before + length >= lastLength - lastUsed) {
      long usual = Math.clamp(2L * lastLength, FIRST_CHUNK_BYTES, Pages.PAGE_BYTES);
      addChunk((int) Math.max(before + length, usual));
    }
    int offset = lastUsed + before;
    lastUsed = offset + length;
    return ((long) (chunks - 1) << OFFSET_BITS | offset) << LENGTH_BITS | length;
  }

  private void addChunk(int length) {
    if (chunks < PLAIN_CHUNKS) {
      memory.reserve(length);
      if (chunks == plain.length) {
        plain = Arrays.copyOf(plain, Math.max(4, 2 * chunks));
      }
      plain[chunks] = new byte[length];
    } else if (chunks == MOST_CHUNKS) {
      throw MemoryLimitException.tooLarge();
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

  private byte[] chunkOf(long location) {
    int chunk = (int) (location >>> (OFFSET_BITS + LENGTH_BITS));
    return chunk < plain.length ? plain[chunk] : requireNonNull(rest).toRead(chunk - PLAIN_CHUNKS);
  }

  private static int offsetOf(long location) {
    return (int) (location >>> LENGTH_BITS) & ((1 << OFFSET_BITS) - 1);
  }

  private static int lengthOf(long location) {
    return (int) (location & ((1 << LENGTH_BITS) - 1));
  }
}
