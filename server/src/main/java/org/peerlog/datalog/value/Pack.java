package org.peerlog.datalog.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A set of rows as one text, so that they travel in one tuple and arrive whole or not at all.
 *
 * <p>The rows are sorted, and their values follow one another. A text of under 127 bytes is written
 * as {@link ByteWriter} writes it. Any other value is a zero byte, a letter, a number and {@code
 * ;}. The letter is {@code n} for a number, {@code d} for a date's days since 1970, and {@code t}
 * for the length of a longer text, whose bytes follow. So a pack is valid UTF-8.
 */
public final class Pack {
  private static final int LONGEST_SHORT_TEXT = 126;

  /** Enough for the days of any date, and the length of any text. */
  private static final int MOST_DIGITS = 8;

  private static final int BEYOND_DIGITS = 100_000_000;

  private static final int NOT_SMALL = Integer.MIN_VALUE;

  private static final Text EMPTY = Value.of("");

  /** The days from 1997 to 2243 have five digits, and so fill a word. Here all five are 0. */
  private static final long USUAL_DATE = 0x00_64_3030303030_3BL;

  private static final long DIGIT_BITS = 0x00_00_0F0F0F0F0F_00L;

  /** Added to a digit's value, it carries only if that is over 9. */
  private static final long DIGIT_MARGINS = 0x00_00_0606060606_00L;

  private Pack() {}

  /** The packed rows, or their number if they do not fit in a text. */
  public static Value of(int count, IntFunction<Value[]> rows) {
    if (count == 0) {
      return EMPTY;
    }
    List<Value[]> sorted = new ArrayList<>(Math.min(count, 16));
    int leastBytes = 0;
    for (int i = 0; i < count; i++) {
      Value[] row = rows.apply(i);
      leastBytes += row.length + SizeLimits.textBytes(row, row.length);
      if (leastBytes > SizeLimits.TEXT_BYTES) {
        return Value.of(count);
      }
      sorted.add(row);
    }
    if (count > 1) {
      sorted.sort(Arrays::compare);
    }
    var out = new ByteWriter(leastBytes + 32);
    for (Value[] row : sorted) {
      for (Value value : row) {
        put(value, out);
      }
    }
    return out.size() > SizeLimits.TEXT_BYTES ? Value.of(count) : new Text(out.toArray());
  }

  private static void put(Value value, ByteWriter out) {
    if (value instanceof Date date) {
      putMark('d', date.epochDay(), out);
    } else if (value instanceof Int number && number.value() == (int) number.value()) {
      putMark('n', (int) number.value(), out);
    } else if (!(value instanceof Text text)) {
      byte[] number = value.toString().getBytes(US_ASCII);
      out.putByte(0).putByte('n').putRaw(number, 0, number.length).putByte(';');
    } else if (text.utf8().length <= LONGEST_SHORT_TEXT) {
      out.putValue(text);
    } else {
      putMark('t', text.utf8().length, out);
      out.putRaw(text.utf8(), 0, text.utf8().length);
    }
  }

  private static void putMark(char letter, int number, ByteWriter out) {
    out.putByte(0).putByte(letter);
    if (number < 0) {
      out.putByte('-');
    }
    long rest = Math.abs((long) number);
    int digits = 1;
    for (long limit = 10; limit <= rest; limit *= 10) {
      digits++;
    }
    out.reserve(digits);
    for (int i = digits - 1; i >= 0; i--, rest /= 10) {
      out.array()[out.size() + i] = (byte) ('0' + rest % 10);
    }
    out.advance(digits);
    out.putByte(';');
  }

  /** How many values the pack has that is this row's only value. It is 0 for any but a text. */
  public static int countValues(Row encoded) {
    ByteReader in = encoded.reader();
    if (in.getInt() == ByteWriter.NOT_TEXT) {
      return 0;
    }
    byte[] bytes = encoded.bytes();
    int count = 0;
    for (int at = in.position(); at < encoded.to() && bytes[at] >= 0; count++) {
      at = bytes[at] > 0 ? at + bytes[at] : afterMarked(bytes, at + 1, encoded.to());
    }
    return count;
  }

  private static int afterMarked(byte[] bytes, int letter, int end) {
    int stop = letter + 1;
    while (stop < end && bytes[stop] != ';') {
      stop++;
    }
    boolean isText = stop < end && bytes[letter] == 't';
    return stop + 1 + (isText ? Math.max(0, smallNumber(bytes, letter + 1, stop)) : 0);
  }

  /**
   * Points the view, which is of a pack's text, at all its values as one row. Returns false if the
   * pack is malformed, which a member's own may be.
   *
   * @param scratch holds the values, unless they are all short texts
   */
  public static boolean unpack(Row pack, ByteWriter scratch) {
    byte[] bytes = pack.bytes();
    int copied = pack.from();
    int at = copied;
    scratch.clear();
    while (at < pack.to() && bytes[at] >= 0) {
      if (bytes[at] > 0) {
        at += bytes[at];
        continue;
      }
      scratch.putRaw(bytes, copied, at - copied);
      at = unpackMarked(bytes, at + 1, pack.to(), scratch);
      copied = at;
    }
    if (at != pack.to()) {
      return false;
    }
    if (copied != pack.from()) {
      pack.wrap(scratch.putRaw(bytes, copied, at - copied).array(), 0, scratch.size());
    }
    return true;
  }

  /**
   * If the view, which is of a pack's text, ends as a date is packed, takes that off and returns
   * its days since 1970. Otherwise returns {@link Integer#MIN_VALUE}. Those bytes are truly a date
   * only if what is left is a pack too.
   */
  public static int dropLastDate(Row pack) {
    if (pack.length() >= Long.BYTES) {
      long word = (long) ByteReader.LONGS.get(pack.bytes(), pack.to() - Long.BYTES);
      long digits = word ^ USUAL_DATE;
      if (((digits | (digits + DIGIT_MARGINS)) & ~DIGIT_BITS) == 0) {
        pack.wrap(pack.bytes(), pack.from(), pack.to() - Long.BYTES);
        int days = 0;
        for (int shift = 5 * Byte.SIZE; shift > 0; shift -= Byte.SIZE) {
          days = 10 * days + (byte) (digits >>> shift);
        }
        return days;
      }
    }
    return dropUnusualDate(pack);
  }

  private static int dropUnusualDate(Row pack) {
    byte[] bytes = pack.bytes();
    int at = pack.to() - 2;
    int days = 0;
    for (int unit = 1; at > pack.from() && unit < BEYOND_DIGITS && isDigit(bytes[at]); unit *= 10) {
      days += unit * (bytes[at--] - '0');
    }
    if (at <= pack.from() || at == pack.to() - 2 || bytes[pack.to() - 1] != ';') {
      return NOT_SMALL;
    }
    if (bytes[at] == '-') {
      days = -days;
      at--;
    }
    int mark = at - 1;
    if (mark < pack.from() || bytes[mark] != 0 || bytes[at] != 'd') {
      return NOT_SMALL;
    }
    if (!Date.isInRange(days)) {
      return NOT_SMALL;
    }
    pack.wrap(bytes, pack.from(), mark);
    return days;
  }

  /** Returns the place after the value, which is beyond the end if it is malformed. */
  private static int unpackMarked(byte[] bytes, int letter, int end, ByteWriter out) {
    int stop = letter + 1;
    while (stop < end && bytes[stop] != ';') {
      stop++;
    }
    if (stop >= end) {
      return Integer.MAX_VALUE;
    }
    int next = stop + 1;
    int small = smallNumber(bytes, letter + 1, stop);
    if (bytes[letter] == 'n' && small != NOT_SMALL) {
      out.putWholeNumber(small);
    } else if (bytes[letter] == 'd' && Date.isInRange(small)) {
      out.putDate(small);
    } else if (bytes[letter] == 't' && small >= 0 && small <= end - next) {
      out.putVarint(small + 1L).putRaw(bytes, next, small);
      return next + small;
    } else if (bytes[letter] == 'n'
        && Numeric.parse(new String(bytes, letter + 1, stop - letter - 1, US_ASCII))
            instanceof Numeric number) {
      out.putValue(number);
    } else {
      return Integer.MAX_VALUE;
    }
    return next;
  }

  private static boolean isDigit(byte letter) {
    return letter >= '0' && letter <= '9';
  }

  private static int smallNumber(byte[] bytes, int from, int to) {
    int first = bytes[from] == '-' ? from + 1 : from;
    int small = 0;
    int at = first;
    for (; at < Math.min(to, first + MOST_DIGITS) && isDigit(bytes[at]); at++) {
      small = 10 * small + bytes[at] - '0';
    }
    return at < to || at == first ? NOT_SMALL : first == from ? small : -small;
  }
}
