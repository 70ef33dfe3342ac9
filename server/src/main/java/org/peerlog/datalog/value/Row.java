package org.peerlog.datalog.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some values one after another, in the form that {@link ByteWriter#putValue} gives them. Equal
 * values have equal bytes, so rows are compared, hashed and copied without being decoded.
 *
 * <p>A row is a view of part of an array that it does not own. A method that is passed a row may
 * use it only until it returns, unless it says otherwise; {@link #copy} makes one that lasts. Where
 * rows pass by the million, their producer reuses one view for them all, and only it may change
 * that view.
 */
public final class Row {
  /** The row with no columns. */
  public static final Row EMPTY = new Row(new byte[0], 0, 0);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int from;
  private int to;

  /** An empty view, to be pointed at rows with {@link #wrap}. */
  public Row() {
    this(EMPTY.bytes, 0, 0);
  }

  public Row(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  public static Row of(Value... values) {
    var out = new ByteWriter(16 + 12 * values.length);
    for (Value value : values) {
      out.putValue(value);
    }
    return out.asRow();
  }

  /** Points this view at other bytes. */
  @SuppressWarnings("ReferenceEquality")
  public Row wrap(byte[] array, int start, int end) {
    if (bytes != array) { // Storing a reference costs a write barrier.
      bytes = array;
    }
    from = start;
    to = end;
    return this;
  }

  public Row wrap(Row other) {
    return wrap(other.bytes, other.from, other.to);
  }

  /** Narrows this view to its first columns. */
  public Row keepFirst(int columns) {
    to = skip(from, columns);
    return this;
  }

  /** Narrows this view to all but its first columns. */
  public Row dropFirst(int columns) {
    from = skip(from, columns);
    return this;
  }

  /** Moves this view, which is of some columns of that row, on to so many that follow them. */
  public Row nextIn(Row whole, int columns) {
    from = to;
    to = whole.to;
    return keepFirst(columns);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  /** The number of bytes. */
  public int length() {
    return to - from;
  }

  public Row copy() {
    return new Row(Arrays.copyOfRange(bytes, from, to), 0, to - from);
  }

  public ByteReader reader() {
    return new ByteReader(bytes, from, to);
  }

  public Value[] values() {
    int width = 0;
    for (int at = from; at < to; at = skip(at, 1)) {
      width++;
    }
    return values(width);
  }

  /** For a row that is known to have this width. */
  public Value[] values(int width) {
    var values = new Value[width];
    ByteReader in = reader();
    for (int i = 0; i < width; i++) {
      values[i] = in.getValue();
    }
    return values;
  }

  /** The first value if it is a whole number from 0 to 63, and otherwise -1. */
  public int leadingSmallNumber() {
    boolean isSmall = bytes[from] == ByteWriter.NOT_TEXT && (bytes[from + 1] & 0x81) == 0;
    return isSmall ? bytes[from + 1] >> 1 : -1;
  }

  /** A new row with this one's columns and then the other's. */
  public Row concat(Row other) {
    var both = new byte[length() + other.length()];
    System.arraycopy(bytes, from, both, 0, length());
    System.arraycopy(other.bytes, other.from, both, length(), other.length());
    return new Row(both, 0, both.length);
  }

  /** A view of {@code count} neighbouring columns. */
  public Row columns(int first, int count) {
    int start = skip(from, first);
    return new Row(bytes, start, skip(start, count));
  }

  /** The place after the value that begins at that place of the array. */
  public int after(int at) {
    return isShortText(at) ? at + bytes[at] : afterOtherValue(at);
  }

  /** Whether that column holds this one value. */
  public boolean hasAt(int column, Row value) {
    int start = skip(from, column);
    return value.length() <= to - start && value.isAt(bytes, start);
  }

  /**
   * Checks a row that another node sent.
   *
   * @throws MalformedException unless it is exactly this many well-formed values
   */
  public void checkWidth(int width) {
    int at = from;
    for (int i = 0; i < width; i++) {
      at = isShortText(at) ? at + bytes[at] : afterCheckedValue(at);
    }
    if (at != to) {
      throw new MalformedException("a row of the wrong width");
    }
  }

  /** Whether this row's bytes stand at that place, where there must be room for them. */
  public boolean isAt(byte[] array, int at) {
    return areEqual(bytes, from, array, at, length());
  }

  /** Whether so many bytes are the same at those two places. */
  public static boolean areEqual(byte[] one, int from, byte[] other, int at, int length) {
    if (length < Long.BYTES || length > 4 * Long.BYTES) {
      return areUnusualEqual(one, from, other, at, length);
    }
    // Most rows are this short, and four overlapping words cover them.
    int last = length - Long.BYTES;
    int second = Math.min(Long.BYTES, last);
    int third = last - second;
    return ((word(one, from) ^ word(other, at))
            | (word(one, from + second) ^ word(other, at + second))
            | (word(one, from + third) ^ word(other, at + third))
            | (word(one, from + last) ^ word(other, at + last)))
        == 0;
  }

  private static boolean areUnusualEqual(byte[] one, int from, byte[] other, int at, int length) {
    if (length < Long.BYTES && from + Long.BYTES <= one.length && at + Long.BYTES <= other.length) {
      return ((word(one, from) ^ word(other, at)) & ((1L << (Byte.SIZE * length)) - 1)) == 0;
    }
    return Arrays.equals(one, from, from + length, other, at, at + length);
  }

  /** Orders two rows of one width as their values are ordered, from the left. */
  public static int compareValues(Row one, Row other) {
    int at = one.from;
    int otherAt = other.from;
    while (one.isShortText(at) && other.isShortText(otherAt)) {
      int end = at + one.bytes[at];
      int otherEnd = otherAt + other.bytes[otherAt];
      int order =
          Arrays.compareUnsigned(one.bytes, at + 1, end, other.bytes, otherAt + 1, otherEnd);
      if (order != 0) {
        return order;
      }
      at = end;
      otherAt = otherEnd;
    }
    return at == one.to ? 0 : Arrays.compare(one.values(), other.values());
  }

  /** Whoever does not know the seed can't choose rows that hash alike. */
  public long hash(long seed) {
    long secret = (seed ^ 0xE7037ED1A0B428DBL) * 0x9E3779B97F4A7C15L;
    long hash = seed ^ 0xA0761D6478BD642FL;
    if (length() < Long.BYTES) {
      long all = 0;
      for (int at = from; at < to; at++) {
        all = all << Byte.SIZE | Byte.toUnsignedInt(bytes[at]);
      }
      hash = fold(all ^ secret, hash);
    } else {
      int at = from;
      if (length() > 4 * Long.BYTES) {
        at += (length() - 2 * Long.BYTES - 1) & -(2 * Long.BYTES);
        hash = hashPairs(at, secret, hash);
      }
      // Most rows are this short, and four overlapping words cover them.
      int last = to - Long.BYTES;
      int second = Math.min(at + Long.BYTES, last);
      hash = fold(word(bytes, at) ^ secret, word(bytes, second) ^ hash);
      hash = fold(word(bytes, at + last - second) ^ secret, word(bytes, last) ^ hash);
    }
    return fold(hash + length(), 0xD6E8FEB86659FD93L);
  }

  private long hashPairs(int end, long secret, long start) {
    long hash = start;
    for (int at = from; at < end; at += 2 * Long.BYTES) {
      hash = fold(word(bytes, at) ^ secret, word(bytes, at + Long.BYTES) ^ hash);
    }
    return hash;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row that && length() == that.length() && isAt(that.bytes, that.from);
  }

  @Override
  public int hashCode() {
    return (int) hash(SecretSeed.VALUE);
  }

  @Override
  public String toString() {
    return Arrays.toString(values());
  }

  private static long word(byte[] array, int at) {
    return (long) WORDS.get(array, at);
  }

  private static long fold(long one, long other) {
    return one * other ^ Math.unsignedMultiplyHigh(one, other);
  }

  /** The place after so many values. Nearly all values are short texts, which need no reader. */
  private int skip(int start, int values) {
    int at = start;
    for (int i = 0; i < values; i++) {
      at = after(at);
    }
    return at;
  }

  private int afterOtherValue(int at) {
    if (at < to && bytes[at] == ByteWriter.NOT_TEXT) {
      for (int last = at + 1; last < Math.min(to, at + Long.BYTES); last++) {
        if (bytes[last] >= 0) {
          return last + 1;
        }
      }
    }
    var in = new ByteReader(bytes, at, to);
    in.skipValue();
    return in.position();
  }

  /** Such a text starts with one byte, which is the length of the whole value. */
  private boolean isShortText(int at) {
    return at < to && bytes[at] > 0 && bytes[at] <= to - at;
  }

  /** A value that is not in its one proper form could pass for another that is equal to it. */
  private int afterCheckedValue(int at) {
    if (at + 1 < to && bytes[at] == ByteWriter.NOT_TEXT && bytes[at + 1] >= 0) {
      return at + 2; // A small whole number.
    }
    var in = new ByteReader(bytes, at, to);
    if (at < to && bytes[at] == ByteWriter.NOT_TEXT) {
      in.getValue();
      return in.position();
    }
    int length = in.getInt() - 1;
    if (bytes[in.position() - 1] == 0) {
      throw new MalformedException("a length with needless digits");
    }
    in.skip(length);
    return in.position();
  }
}
