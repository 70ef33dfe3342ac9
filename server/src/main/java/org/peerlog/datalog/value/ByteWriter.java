package org.peerlog.datalog.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A growing buffer of varints and values, read back by {@link ByteReader}. A varint is a number in
 * groups of seven bits, lowest first, with the top bit set in every byte but the last. A value is
 * written like this, where a signed number n is first mapped to 2n, or if negative to -2n-1:
 *
 * <pre>
 * text           varint of the length plus 1, then the UTF-8    "ab"        03 61 62
 * whole number   00, then a varint                              3           00 06
 * date           00, 80, the days since 1970, 00                1970-01-04  00 80 86 00
 * other number   00, 80 plus the places, the digits, 00         0.25        00 82 b2 00
 * </pre>
 *
 * <p>Days and digits are in groups of seven bits too, all with the top bit set. So whatever is not
 * text is a zero byte and then bytes up to the first without the top bit, and is skipped alike. A
 * varint of several bytes never ends in a zero byte, which tells dates and decimals from integers.
 *
 * <p>Invariant: two values are equal exactly if their bytes are, and no value's bytes begin with
 * another's. Rows can therefore be compared and hashed without being decoded. This form is on disk.
 */
public final class ByteWriter {
  /** The first byte of every value that is not text. */
  static final int NOT_TEXT = 0;

  /** The top bit of a byte. */
  static final int MORE = 0x80;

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

  public ByteWriter putRaw(Row row) {
    return putRaw(row.bytes(), row.from(), row.length());
  }

  /** The number of bytes, then the row. */
  public ByteWriter putRow(Row row) {
    return putVarint(row.length()).putRaw(row);
  }

  /** As {@link #putRow(Row)}, for a row that is not encoded yet. Returns the row's length. */
  public int putRow(Value[] row) {
    int start = beginRow();
    for (Value value : row) {
      putValue(value);
    }
    return endRow(start);
  }

  /** Begins a row that is written piece by piece. Returns what {@link #endRow} needs. */
  public int beginRow() {
    return putByte(0).size();
  }

  /** Leaves the row as {@link #putRow(Row)} would have written it, and returns its length. */
  public int endRow(int start) {
    int length = size - start;
    if (length < MORE) {
      bytes[start - 1] = (byte) length;
    } else {
      byte[] encoded = Arrays.copyOfRange(bytes, start, size);
      size = start - 1;
      putBytes(encoded);
    }
    return length;
  }

  /** Four bytes, big-endian. */
  public ByteWriter putFixedInt(int value) {
    reserve(Integer.BYTES);
    ByteReader.INTS.set(bytes, size, value);
    size += Integer.BYTES;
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
    if (value instanceof Int number) {
      return putWholeNumber(number.value());
    }
    if (value instanceof Date date) {
      return putDate(date.epochDay());
    }
    return putDecimal(((Decimal) value).toBigDecimal());
  }

  ByteWriter putWholeNumber(long number) {
    return putByte(NOT_TEXT).putVarint(zigzag(number));
  }

  public ByteWriter putDate(int epochDay) {
    reserve(LONGEST_VARINT);
    int at = size;
    bytes[at++] = NOT_TEXT;
    bytes[at++] = (byte) MORE;
    long rest = zigzag(epochDay);
    do {
      bytes[at++] = (byte) (rest | MORE);
      rest >>>= 7;
    } while (rest != 0);
    bytes[at++] = 0;
    size = at;
    return this;
  }

  private ByteWriter putDecimal(BigDecimal number) {
    putByte(NOT_TEXT).putByte(MORE | number.scale());
    BigInteger doubled = number.unscaledValue().shiftLeft(1);
    BigInteger rest = doubled.signum() < 0 ? doubled.not() : doubled;
    for (; rest.bitLength() >= Long.SIZE; rest = rest.shiftRight(7)) {
      putByte(rest.intValue() | MORE);
    }
    return putVarint(rest.longValue()).endWithZero();
  }

  /** Makes the varint that was just written go on, to a zero byte. */
  private ByteWriter endWithZero() {
    bytes[size - 1] |= (byte) MORE;
    return putByte(0);
  }

  private static long zigzag(long number) {
    return (number << 1) ^ (number >> 63);
  }

  public int size() {
    return size;
  }

  /** The buffer itself: the first {@link #size} bytes count, until the next write. */
  public byte[] array() {
    return bytes;
  }

  /** A view of the buffer, which is valid until it is cleared. */
  public Row asRow() {
    return new Row(bytes, 0, size);
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  /** Drops all but the first bytes. */
  public void truncate(int length) {
    size = length;
  }

  /** Counts so many more bytes, which the caller has put into the {@link #array} itself. */
  public void advance(int length) {
    size += length;
  }

  public void reserve(int more) {
    if (size + more > bytes.length) {
      grow(more);
    }
  }

  /** Apart, so that the compiler inlines its callers. */
  private void grow(int more) {
    bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
  }
}
