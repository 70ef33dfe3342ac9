package org.peerlog.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing buffer of varints and values, read back by {@link ByteReader}. */
public final class ByteWriter {
  /** A value starts with a varint: this for an integer, or else the text's length plus one. */
  static final int INT_TAG = 0;

  private static final int LONGEST_VARINT = 10;

  private byte[] bytes;
  private int size;

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public ByteWriter putByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  /** Seven bits to a byte. A negative number takes ten. */
  public ByteWriter putVarint(long value) {
    reserve(LONGEST_VARINT);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  /** Eight bytes, big-endian. */
  public ByteWriter putLong(long value) {
    reserve(Long.BYTES);
    ByteReader.LONGS.set(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  public ByteWriter putRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** The length, then the bytes. */
  public ByteWriter putBytes(byte[] source) {
    return putVarint(source.length).putRaw(source, 0, source.length);
  }

  public ByteWriter putString(String text) {
    return putBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter putValue(Value value) {
    if (value instanceof Text text) {
      return putVarint(text.utf8().length + 1L).putRaw(text.utf8(), 0, text.utf8().length);
    }
    long number = ((Int) value).value();
    return putByte(INT_TAG).putVarint((number << 1) ^ (number >> 63));
  }

  public int size() {
    return size;
  }

  /** The buffer itself: the first {@link #size} bytes count, until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
  }
}
