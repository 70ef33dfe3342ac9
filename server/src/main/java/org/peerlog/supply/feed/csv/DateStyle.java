package org.peerlog.supply.feed.csv;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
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

  private static final int LONGEST_FIELD = 48;
  private static final int MOST_REMEMBERED = 8_192;
  private static final int REMEMBERED_BYTES = 160;

  private final List<DateTimeFormatter> formats;
  private final String advice;
  private final boolean isStated;
  private final Map<String, Date> remembered = new HashMap<>();

  private DateStyle(Stream<String> patterns, boolean isStated, String advice) {
    this.isStated = isStated;
    this.formats = patterns.map(DateStyle::format).toList();
    this.advice = advice;
  }

  static DateStyle unstated() {
    return new DateStyle(
        UNMISTAKABLE.stream(),
        false,
        "write a day such as 2027-04-04, or give the file's style in the mapping file, as in"
            + " dates = \"M/d/yyyy\" or \"d/M/yyyy\"");
  }

  /**
   * The style of a pattern such as {@code M/d/yyyy}; null if it is none. A year of two digits is
   * none, since a certificate that ended in 99 would hold until 2099.
   */
  static @Nullable DateStyle like(String pattern) {
    boolean namesADay =
        pattern.matches("((d{1,2}|M{1,4}|yyyy)[-./, ]*){3}")
            && Stream.of("d", "M", "yyyy").allMatch(pattern::contains);
    return namesADay
        ? new DateStyle(
            Stream.of(pattern, "yyyy-MM-dd"), true, "the mapping file asks for " + pattern)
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
      usableFormats = isStated ? 1 : 0; // Only its own style says to take it as written.
    }
    for (int i = 0; day == null && i < usableFormats; i++) {
      day = parse(formats.get(i), field);
      if (day != null && remembered.size() < MOST_REMEMBERED) {
        Fuel.spend(0, REMEMBERED_BYTES);
        remembered.put(field, day);
      }
    }
    return day;
  }

  private static boolean mayBeTheNextDay(String field) {
    return EASTERN_MIDNIGHT.matcher(field).find();
  }

  private static @Nullable Date parse(DateTimeFormatter format, String field) {
    if (format.parseUnresolved(field, new ParsePosition(0)) == null) {
      return null; // Without the cost of an exception, since most unread fields are no days.
    }
    var end = new ParsePosition(0);
    try {
      LocalDate day = LocalDate.from(format.parse(field, end));
      return TIME_OF_DAY.matcher(field.substring(end.getIndex())).matches()
          ? Date.ofEpochDay(day.toEpochDay())
          : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static DateTimeFormatter format(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern.replace('y', 'u'))
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
