package org.peerlog.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Reads what {@link ByteWriter} wrote. The bytes may be hostile: every flaw is a {@link
 * MalformedException}, and no length is believed beyond the bytes that are there.
 */
public final class ByteReader {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.position = from;
    this.end = to;
  }

  public int remaining() {
    return end - position;
  }

  /** The place in the array of the next byte to read. */
  public int position() {
    return position;
  }

  /** Whether these are the next bytes. */
  public boolean isAt(byte[] wanted) {
    return wanted.length <= remaining()
        && Arrays.equals(bytes, position, position + wanted.length, wanted, 0, wanted.length);
  }

  public void skip(int length) {
    advance(length);
  }

  /** Passes over a value without building it, and says what it was. */
  public Type skipValue() {
    int tag = getInt();
    if (tag != ByteWriter.INT_TAG) {
      advance(tag - 1);
      return Type.TEXT;
    }
    getVarint();
    return Type.INT;
  }

  /** From 0 to 255. */
  public int getByte() {
    return bytes[advance(1)] & 0xFF;
  }

  public long getVarint() {
    return position < end && bytes[position] >= 0 ? bytes[position++] : getLongerVarint();
  }

  private long getLongerVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = bytes[advance(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number is too long");
  }

  /** A varint from 0 to {@code max}. */
  public int getInt(int max) {
    long value = getVarint();
    if (value < 0 || value > max) {
      throw new MalformedException(value + " is not between 0 and " + max);
    }
    return (int) value;
  }

  public int getInt() {
    return getInt(Integer.MAX_VALUE);
  }

  /** The number of items that follow, each of at least one byte. */
  public int getCount() {
    return getInt(remaining());
  }

  public long getLong() {
    return (long) LONGS.get(bytes, advance(Long.BYTES));
  }

  public byte[] getRaw(int length) {
    int from = advance(length);
    return Arrays.copyOfRange(bytes, from, from + length);
  }

  public byte[] getBytes() {
    return getRaw(getCount());
  }

  public String getString() {
    int length = getCount();
    return new String(bytes, advance(length), length, StandardCharsets.UTF_8);
  }

  public Value getValue() {
    int tag = getInt();
    if (tag != ByteWriter.INT_TAG) {
      return new Text(getRaw(tag - 1));
    }
    long zigzag = getVarint();
    return new Int((zigzag >>> 1) ^ -(zigzag & 1));
  }

  private int advance(int length) {
    if (length > end - position) {
      throw new MalformedException("the bytes end too soon");
    }
    position += length;
    return position - length;
  }
}
