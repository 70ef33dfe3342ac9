package org.peerlog.supply.feed.csv;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;

/** How a file writes days. With no style given, it reads only those that have one meaning. */
final class DateStyle {
  private static final List<String> UNMISTAKABLE =
      List.of("yyyy-MM-dd", "yyyy/M/d", "yyyyMMdd", "d.M.yyyy", "d-MMM-yyyy", "d MMM yyyy");

  private static final Pattern TIME_OF_DAY =
      Pattern.compile(
          "|[T ]\\d\\d?:\\d\\d(:\\d\\d([.,]\\d+)?)?( ?[AaPp][Mm])?"
              + "( ?(Z|UTC|[A-Z]{2,3}T|[+-]\\d\\d(:?\\d\\d)?))?");

  /** How UTC shows the midnight with which the next day begins further east. */
  private static final Pattern EASTERN_MIDNIGHT =
      Pattern.compile("[T ](1[3-9]|2\\d):[03]0(:00([.,]0+)?)? ?(Z|UTC|GMT|\\+00(:?00)?)$");

  /**
   * With no first year given, two digits are read only as 2000 to 2049, on which programs agree. A
   * 99 may be 1999, 2099 or "never", and each wrong choice can pass a product: it would revive a
   * certificate, put off a revocation, or end a line of a bill.
   */
  private static final int USUAL_FIRST_YEAR = 2000;

  private static final int FIRST_DOUBTFUL_YEAR = 2050;
  private static final int LONGEST_FIELD = 48;
  private static final int MOST_REMEMBERED = 8_192;
  private static final int REMEMBERED_BYTES = 160;

  private final List<DateTimeFormatter> formats;
  private final String advice;

  /** How many of the formats, from the first, the mapping file gave. */
  private final int stated;

  /** Whether the first format has a year of two digits, and the mapping file no first year. */
  private final boolean lacksCentury;

  private final Map<String, Date> remembered = new HashMap<>();

  private DateStyle(List<String> own, List<String> usual, String firstYear, String advice) {
    int first = firstYear.isEmpty() ? USUAL_FIRST_YEAR : Integer.parseInt(firstYear);
    this.stated = own.size();
    this.lacksCentury = firstYear.isEmpty() && !own.isEmpty() && !own.getFirst().contains("yyyy");
    this.formats =
        Stream.concat(own.stream(), usual.stream()).map(text -> format(text, first)).toList();
    this.advice = advice;
  }

  static DateStyle unstated() {
    return new DateStyle(
        List.of(),
        UNMISTAKABLE,
        "",
        "write a day such as 2027-04-04, or give the file's style in the mapping file, as in"
            + " dates = \"M/d/yyyy\", \"d/M/yyyy\" or \"d-MMM-yy\"");
  }

  /**
   * The style of a pattern such as {@code M/d/yyyy}; null if it is none.
   *
   * @param firstYear the first of the hundred years that two digits stand for, or empty
   */
  static @Nullable DateStyle like(String pattern, String firstYear) {
    boolean namesADay =
        pattern.matches("((d{1,2}|M{1,4}|yy|yyyy)[-./, ]*){3}")
            && Stream.of("d", "M", "yy").allMatch(pattern::contains);
    return namesADay
        ? new DateStyle(
            Stream.of(pattern, pattern.replaceFirst("y+", "yyyy")).distinct().toList(),
            List.of("yyyy-MM-dd"),
            firstYear,
            "the mapping file asks for " + pattern)
        : null;
  }

  Date read(String column, String field) {
    Date day = tryToRead(field);
    if (day == null && mayBeTheNextDay(field)) {
      throw new BadFieldException(
          ("%s is \"%s\", which begins the next day in a zone east of UTC; export local days, or to"
                  + " take the day as written, give its style in the mapping file, as in dates ="
                  + " \"yyyy-MM-dd\"")
              .formatted(column, field));
    }
    if (day == null && isOfDoubtfulCentury(field)) {
      throw new BadFieldException(
          ("%s is \"%s\", whose century is in doubt; export years with four digits, or say in the"
                  + " mapping file which hundred years are meant: first_year = 2000 reads 99 as"
                  + " 2099, and first_year = 1950 as 1999")
              .formatted(column, field));
    }
    if (day == null) {
      throw new BadFieldException("%s is \"%s\"; %s".formatted(column, field, advice));
    }
    return day;
  }

  @Nullable Date tryToRead(String field) {
    if (field.length() > LONGEST_FIELD) {
      return null;
    }
    Date day = remembered.get(field);
    int usableFormats = formats.size();
    if (day == null && mayBeTheNextDay(field)) {
      usableFormats = stated; // Only its own style says to take it as written.
    }
    if (day == null && isOfDoubtfulCentury(field)) {
      return null;
    }
    for (int i = 0; day == null && i < usableFormats; i++) {
      day =
          parse(formats.get(i), field) instanceof LocalDate read
              ? Date.ofEpochDay(read.toEpochDay())
              : null;
      if (day != null && remembered.size() < MOST_REMEMBERED) {
        Fuel.spend(0, REMEMBERED_BYTES);
        remembered.put(field, day);
      }
    }
    return day;
  }

  private boolean isOfDoubtfulCentury(String field) {
    return lacksCentury
        && parse(formats.getFirst(), field) instanceof LocalDate day
        && day.getYear() >= FIRST_DOUBTFUL_YEAR;
  }

  private static boolean mayBeTheNextDay(String field) {
    return EASTERN_MIDNIGHT.matcher(field).find();
  }

  private static @Nullable LocalDate parse(DateTimeFormatter format, String field) {
    if (format.parseUnresolved(field, new ParsePosition(0)) == null) {
      return null; // Without the cost of an exception, since most unread fields are no days.
    }
    var end = new ParsePosition(0);
    try {
      LocalDate day = LocalDate.from(format.parse(field, end));
      return TIME_OF_DAY.matcher(field.substring(end.getIndex())).matches() ? day : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static DateTimeFormatter format(String pattern, int firstYear) {
    var format = new DateTimeFormatterBuilder().parseCaseInsensitive();
    if (pattern.contains("yyyy")) {
      format.appendPattern(pattern.replace('y', 'u'));
    } else {
      String[] sides = pattern.split("yy", -1);
      format
          .appendPattern(sides[0])
          .appendValueReduced(ChronoField.YEAR, 2, 2, firstYear)
          .appendPattern(sides[1]);
    }
    return format.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
  }
}
