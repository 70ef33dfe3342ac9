package org.peerlog.supply.feed.csv;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/** The days on which the current line is valid, by the columns that the mapping file names. */
final class ValidDays {
  private final CsvFile csv;
  private final Layout layout;
  private final Date today;
  private final List<Bound> bounds = new ArrayList<>();

  /** The place of an approval's last day in its row, or -1. */
  private final int lastDay;

  private record Bound(int place, String role) {
    boolean isStart() {
      return role.equals(Layout.VALID_FROM);
    }

    boolean admits(Date bound, Date day) {
      return switch (role) {
        case Layout.VALID_FROM -> bound.epochDay() <= day.epochDay();
        case Layout.VALID_TO -> bound.epochDay() >= day.epochDay();
        default -> bound.epochDay() > day.epochDay();
      };
    }
  }

  ValidDays(CsvFile csv, Sheet sheet, Date today) {
    this.csv = csv;
    this.layout = sheet.layout();
    this.lastDay = sheet.lastDayColumn();
    this.today = today;
  }

  void add(int place, String role) {
    bounds.add(new Bound(place, role));
  }

  boolean hasDays() {
    return !bounds.isEmpty();
  }

  /** Why the current row is not valid today; null if it is. */
  @Nullable String whyInvalid() {
    for (Bound bound : bounds) {
      String field = csv.value(bound.place);
      String column = csv.nameOf(bound.place);
      Date day = field.isEmpty() ? null : layout.dates().read(column, field);
      if (day == null || bound.admits(day, today)) {
        continue;
      }
      if (bound.isStart()) {
        return column + " is still to come";
      }
      if (isPlaceholder(bound, day)) {
        throw new BadFieldException(
            ("%s is \"%s\", which often means that the line has no end; if so, say blank ="
                    + " [\"%2$s\"] in the mapping file, and otherwise skip { \"%1$s\" = \"%2$s\" }")
                .formatted(column, field));
      }
      return column + " has passed";
    }
    return null;
  }

  /**
   * Makes the current line's certificate or waiver end no later than the line does, so that audits
   * of later days see that.
   */
  void endWithItsLine(Value[] row) {
    for (Bound bound : bounds) {
      if (lastDay >= 0
          && row[lastDay] instanceof Date last
          && !bound.isStart()
          && dayAt(bound) instanceof Date end
          && !bound.admits(end, last)) {
        row[lastDay] =
            bound.role.equals(Layout.VALID_TO)
                ? end
                : Date.of(LocalDate.ofEpochDay(end.epochDay() - 1L));
      }
    }
  }

  /** The current row's first day, if the mapping gives one and it is still to come. */
  @Nullable Date comingStart() {
    Date first = firstDayFrom(today);
    return today.equals(first) ? null : first;
  }

  /** The first day, from this one on, on which the current row is valid; null if there is none. */
  @Nullable Date firstDayFrom(Date earliest) {
    Date first = earliest;
    for (Bound bound : bounds) {
      if (bound.isStart() && dayAt(bound) instanceof Date day && !bound.admits(day, first)) {
        first = day;
      }
    }
    for (Bound bound : bounds) {
      if (dayAt(bound) instanceof Date end
          && !bound.admits(end, first)
          && !isPlaceholder(bound, end)) {
        return null;
      }
    }
    return first;
  }

  private @Nullable Date dayAt(Bound bound) {
    return layout.dates().tryToRead(csv.value(bound.place));
  }

  /**
   * For "no end", many programs write the first day of their calendar. Others write a year such as
   * 40 or 99, which a spreadsheet puts in the last century. Oracle writes the last day of 4712, and
   * two digits of 2100, 3000 or 4000 look like 2000.
   */
  private boolean isPlaceholder(Bound bound, Date end) {
    LocalDate day = LocalDate.ofEpochDay(end.epochDay());
    boolean endsALongGoneYear = day.getYear() < 2000 && day.getDayOfYear() == day.lengthOfYear();
    boolean mayEnd4712 =
        day.equals(LocalDate.of(2012, 12, 31)) && !csv.value(bound.place).contains("2012");
    boolean mayBeIn3000 = day.getYear() == 2000 && !csv.value(bound.place).contains("2000");
    return end.epochDay() <= 0
        || endsALongGoneYear
        || mayEnd4712
        || mayBeIn3000
        || startsAfter(end);
  }

  /** A line that never took effect may end on the eve of its start, but no sooner. */
  private boolean startsAfter(Date end) {
    return bounds.stream()
        .filter(Bound::isStart)
        .anyMatch(
            bound -> dayAt(bound) instanceof Date start && start.epochDay() > end.epochDay() + 1);
  }
}
