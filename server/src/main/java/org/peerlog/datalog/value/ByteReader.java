package org.peerlog.datalog.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} wrote. The bytes may be hostile: every flaw is a {@link
 * MalformedException}, and no length is believed beyond the bytes that are there.
 */
public final class ByteReader {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The places, 124 bits of digits, and the zero byte. */
  private static final int LONGEST_NUMBER = 20;

  private byte[] bytes;
  private int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.position = from;
    this.end = to;
  }

  /** Starts over, on other bytes. */
  @SuppressWarnings("ReferenceEquality")
  public ByteReader wrap(Row row) {
    if (bytes != row.bytes()) { // Storing a reference costs a write barrier.
      bytes = row.bytes();
    }
    position = row.from();
    end = row.to();
    return this;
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

  /** Passes over a value without building it. Only its length is checked. */
  public void skipValue() {
    int tag = getInt();
    if (tag == ByteWriter.NOT_TEXT) {
      skipGroups();
    } else {
      advance(tag - 1);
    }
  }

  /** Passes over a value, and says whether it is a valid one for a column of that type. */
  public boolean skipValueOf(Type type) {
    if (type != Type.TEXT) {
      return type.admits(getValue());
    }
    boolean isText = position < end && bytes[position] != ByteWriter.NOT_TEXT;
    skipValue();
    return isText;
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
    int at = position;
    if (at + 1 < end) { // Nearly all are one or two bytes long.
      int first = bytes[at];
      if (first >= 0) {
        position = at + 1;
        return first;
      }
      if (bytes[at + 1] >= 0) {
        position = at + 2;
        return bytes[at + 1] << 7 | (first & 0x7F);
      }
    }
    return getInt(Integer.MAX_VALUE);
  }

  /** The number of items that follow, each of at least one byte. */
  public int getCount() {
    return getInt(Math.min(remaining(), SizeLimits.LIST_ITEMS));
  }

  public long getLong() {
    return (long) LONGS.get(bytes, advance(Long.BYTES));
  }

  public int getFixedInt() {
    return (int) INTS.get(bytes, advance(Integer.BYTES));
  }

  /** A view of the next bytes. Whether they are whole values is not checked. */
  public Row getRow(int length) {
    int from = advance(length);
    return new Row(bytes, from, from + length);
  }

  /** Points the view at what {@link ByteWriter#putRow} wrote. */
  public Row getRow(Row view) {
    int from = advance(getInt());
    return view.wrap(bytes, from, position);
  }

  public byte[] getRaw(int length) {
    int from = advance(length);
    return Arrays.copyOfRange(bytes, from, from + length);
  }

  public byte[] getBytes() {
    return getRaw(getInt());
  }

  public String getName() {
    return getString(SizeLimits.NAME_BYTES);
  }

  public String getString() {
    return getString(SizeLimits.TEXT_BYTES);
  }

  public String getString(int mostBytes) {
    int length = getInt(mostBytes);
    return new String(bytes, advance(length), length, StandardCharsets.UTF_8);
  }

  /** Refuses a number or a date in any but the one form that {@link ByteWriter} gives it. */
  public Value getValue() {
    int tag = getInt();
    if (tag != ByteWriter.NOT_TEXT) {
      return new Text(getRaw(tag - 1));
    }
    int from = position;
    skipGroups();
    int last = position - 1;
    if (last == from || bytes[last] != 0) {
      return new Int(signed(from, position));
    }
    int places = bytes[from] & 0x7F;
    boolean isShortest = last - from == 2 || (last - from > 2 && (bytes[last - 1] & 0x7F) != 0);
    Value value = places == 0 ? Date.ofEpochDay(signed(from + 1, last)) : decimal(from, last);
    if (value == null || !isShortest) {
      throw new MalformedException("a date or a decimal is out of range, or has needless digits");
    }
    return value;
  }

  /** Whether the next value, which must be well formed, is a date. */
  public boolean isAtDate() {
    if (bytes[position] != ByteWriter.NOT_TEXT || bytes[position + 1] != (byte) ByteWriter.MORE) {
      return false;
    }
    int last = position + 2;
    while (bytes[last] < 0) {
      last++;
    }
    return bytes[last] == 0;
  }

  /** Reads a date as its days since 1970, once {@link #isAtDate} has found one. */
  public int getEpochDay() {
    int from = advance(2) + 2;
    skipGroups();
    return (int) signed(from, position - 1);
  }

  /** Moves past the next byte that lacks the top bit. */
  private void skipGroups() {
    int from = position;
    while (bytes[advance(1)] < 0) {
      if (position - from >= LONGEST_NUMBER) {
        throw new MalformedException("a number is too long");
      }
    }
  }

  /** The signed number in these groups of seven bits. */
  private long signed(int from, int to) {
    long zigzag = 0;
    for (int at = to - 1; at >= from; at--) {
      if (zigzag >>> (Long.SIZE - 7) != 0) {
        throw new MalformedException("a number is too long");
      }
      zigzag = zigzag << 7 | (bytes[at] & 0x7F);
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** The places are at {@code from}, and the digits follow. Null if they end in a zero. */
  private @Nullable Value decimal(int from, int to) {
    int places = bytes[from] & 0x7F;
    if (7 * (to - from - 1) < Long.SIZE) { // Nearly all decimals are this short.
      long digits = signed(from + 1, to);
      boolean isValid = places <= Numeric.MAX_PLACES && digits % 10 != 0;
      return isValid ? new Decimal(BigDecimal.valueOf(digits, places)) : null;
    }
    BigInteger zigzag = BigInteger.ZERO;
    for (int at = to - 1; at > from; at--) {
      zigzag = zigzag.shiftLeft(7).or(BigInteger.valueOf(bytes[at] & 0x7F));
    }
    BigInteger digits = (zigzag.testBit(0) ? zigzag.not() : zigzag).shiftRight(1);
    Numeric number = Numeric.exactly(new BigDecimal(digits, places));
    return number != null && number.toBigDecimal().scale() == places ? number : null;
  }

  private int advance(int length) {
    if (length > end - position) {
      throw new MalformedException("the bytes end too soon");
    }
    position += length;
    return position - length;
  }
}
