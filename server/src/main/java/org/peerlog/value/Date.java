package org.peerlog.value;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A day of the Gregorian calendar from the year 1 to the year 9999, with no time and no zone. */
public final class Date extends Value {
  private static final long FIRST = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final Pattern WRITTEN = Pattern.compile("\\d{4}-\\d{2}-\\d{2}");

  private final int epochDay;

  private Date(int epochDay) {
    this.epochDay = epochDay;
  }

  /**
   * @throws IllegalArgumentException if the year is out of range
   */
  public static Date of(LocalDate day) {
    Date date = ofEpochDay(day.toEpochDay());
    if (date == null) {
      throw new IllegalArgumentException(day + " is not in the years 1 to 9999");
    }
    return date;
  }

  /** The date so many days after 1970-01-01, or null if its year is out of range. */
  public static @Nullable Date ofEpochDay(long days) {
    return isInRange(days) ? new Date((int) days) : null;
  }

  static boolean isInRange(long days) {
    return days >= FIRST && days <= LAST;
  }

  /**
   * Reads a date such as {@code 2027-04-04}. Null for any other form, and for an impossible day.
   */
  public static @Nullable Date parse(String text) {
    if (!WRITTEN.matcher(text).matches()) {
      return null;
    }
    try {
      int year = Integer.parseInt(text, 0, 4, 10);
      int month = Integer.parseInt(text, 5, 7, 10);
      int day = Integer.parseInt(text, 8, 10, 10);
      return ofEpochDay(LocalDate.of(year, month, day).toEpochDay());
    } catch (DateTimeException _) {
      return null;
    }
  }

  public int epochDay() {
    return epochDay;
  }

  /** Writes what {@link #toString} gives, with no string made. */
  public void writeTo(ByteWriter out) {
    write(epochDay, out);
  }

  /** As {@link #writeTo}, for the date so many days after 1970-01-01. */
  public static void write(int epochDay, ByteWriter out) {
    LocalDate day = LocalDate.ofEpochDay(epochDay);
    out.putFixedInt(twoDigits(day.getYear() / 100) << 16 | twoDigits(day.getYear() % 100));
    out.putFixedInt('-' << 24 | twoDigits(day.getMonthValue()) << 8 | '-');
    out.putByte('0' + day.getDayOfMonth() / 10).putByte('0' + day.getDayOfMonth() % 10);
  }

  private static int twoDigits(int number) {
    return ('0' + number / 10) << 8 | ('0' + number % 10);
  }

  @Override
  public int hashCode() {
    return (int) KeyedHash.of(epochDay);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Date that && epochDay == that.epochDay;
  }

  @Override
  public String toString() {
    return LocalDate.ofEpochDay(epochDay).toString();
  }
}
