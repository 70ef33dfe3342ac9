package org.peerlog.datalog.value;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A day of the Gregorian calendar from the year 1 to the year 9999, with no time and no zone. */
public final class Date extends Value {
  private static final long FIRST = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final Pattern WRITTEN = Pattern.compile("\\d{4}-\\d{2}-\\d{2}");

  private static final int WRITTEN_BYTES = 10;
  private static final int MARCH_OF_YEAR_0 = (int) LocalDate.of(0, 3, 1).toEpochDay();
  private static final int DAYS_IN_400_YEARS = 146_097;
  private static final int DAYS_IN_4_YEARS = 1461;
  private static final int DAYS_IN_5_MONTHS = 153;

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
    out.reserve(WRITTEN_BYTES);
    write(epochDay, out.array(), out.size());
    out.advance(WRITTEN_BYTES);
  }

  /** As {@link #writeTo}, for the date so many days after 1970-01-01. It makes no object at all. */
  public static void write(int epochDay, byte[] out, int at) {
    // Years are taken to begin in March, so that a leap day is the last of its year.
    int quarters = 4 * (epochDay - MARCH_OF_YEAR_0) + 3;
    int inCentury = (quarters % DAYS_IN_400_YEARS) | 3;
    int dayOfYear = inCentury % DAYS_IN_4_YEARS / 4;
    int sinceMarch = (5 * dayOfYear + 2) / DAYS_IN_5_MONTHS;
    int nextYear = sinceMarch / 10;
    int year = quarters / DAYS_IN_400_YEARS * 100 + inCentury / DAYS_IN_4_YEARS + nextYear;
    twoDigits(year / 100, out, at);
    twoDigits(year % 100, out, at + 2);
    out[at + 4] = '-';
    twoDigits(sinceMarch + 3 - 12 * nextYear, out, at + 5);
    out[at + 7] = '-';
    twoDigits(dayOfYear - (DAYS_IN_5_MONTHS * sinceMarch + 2) / 5 + 1, out, at + 8);
  }

  private static void twoDigits(int number, byte[] out, int at) {
    out[at] = (byte) ('0' + number / 10);
    out[at + 1] = (byte) ('0' + number % 10);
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
