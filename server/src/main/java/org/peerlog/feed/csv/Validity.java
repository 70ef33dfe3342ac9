package org.peerlog.feed.csv;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.feed.ColumnNames;
import org.peerlog.value.Date;

/**
 * The columns that say when a row is valid. Some are named in the mapping file. Others only look
 * like that, and then a row that they would leave out can be read in two ways.
 */
final class Validity {
  private static final String VALID = "(valid|validity|effective|effectivity|eff)";
  private static final Pattern START =
      Pattern.compile(
          VALID
              + "(from|start|in)?(date|dt)?|issued?(date|on)|date(ofissue|issued)|(start|from)(date|dt)|datefrom|g.ltig(ab|von)");
  private static final Pattern END =
      Pattern.compile(
          VALID
              + "(to|until|till|thru|through|end|out|before)(date|dt)?|g.ltigbis|dateto"
              + "|(end|to|disable|obsolete|inactive|discontinue|expiry|expiration)(date|dt)");

  private final CsvFile csv;
  private final Layout layout;
  private final Date today;
  private final List<Bound> bounds = new ArrayList<>();

  private record Bound(int place, String role, boolean isMapped) {}

  Validity(CsvFile csv, Layout layout, Date today) {
    this.csv = csv;
    this.layout = layout;
    this.today = today;
  }

  void add(int place, String role) {
    bounds.add(new Bound(place, role, true));
  }

  /** Watches a column that is not read, and says so, if its name is like that of a bound. */
  boolean suspect(int place) {
    String name = ColumnNames.letters(csv.nameOf(place));
    boolean isStart = START.matcher(name).matches() && !name.equals("valid");
    return (isStart || END.matcher(name).matches())
        && bounds.add(new Bound(place, isStart ? Layout.VALID_FROM : Layout.VALID_TO, false));
  }

  /** Why the current row is not valid today; null if it is. */
  @Nullable String whyInvalid() {
    for (Bound bound : bounds) {
      String field = csv.value(bound.place);
      String column = csv.nameOf(bound.place);
      if (field.isEmpty()) {
        continue;
      }
      if (bound.isMapped) {
        Date day = layout.dates().read(column, field);
        if (admitsToday(bound.role, day)) {
          continue;
        }
        if (bound.role.equals(Layout.VALID_FROM)) {
          return column + " is still to come";
        }
        refusePlaceholder(column, field, day);
        return column + " has passed";
      }
      if (!(layout.dates().tryToRead(field) instanceof Date day) || !admitsToday(bound.role, day)) {
        throw new BadFieldException(
            ("%s is \"%s\", so this line may not be valid today; in the mapping file, say either"
                    + " columns.%s = \"%s\" or ignore = [\"%s\"]")
                .formatted(column, field, bound.role, column, column));
      }
    }
    return null;
  }

  /** The current row's first day, if the mapping gives one and it is still to come. */
  @Nullable Date comingStart() {
    for (Bound bound : bounds) {
      if (bound.isMapped
          && bound.role.equals(Layout.VALID_FROM)
          && layout.dates().tryToRead(csv.value(bound.place)) instanceof Date day
          && !admitsToday(bound.role, day)) {
        return day;
      }
    }
    return null;
  }

  /**
   * For "no end", many programs write the first day of their calendar. Others write a year such as
   * 40 or 99, which a spreadsheet puts in the last century.
   */
  private void refusePlaceholder(String column, String field, Date end) {
    LocalDate day = LocalDate.ofEpochDay(end.epochDay());
    boolean endsALongGoneYear = day.getYear() < 2000 && day.getDayOfYear() == day.lengthOfYear();
    if (end.epochDay() <= 0 || endsALongGoneYear || startsAfter(end)) {
      throw new BadFieldException(
          ("%s is \"%s\", which often means that the line has no end; if so, say blank = [\"%s\"]"
                  + " in the mapping file, and otherwise skip { \"%s\" = \"%s\" }")
              .formatted(column, field, field, column, field));
    }
  }

  /** A line that never took effect may end on the eve of its start, but no sooner. */
  private boolean startsAfter(Date end) {
    return bounds.stream()
        .filter(bound -> bound.role.equals(Layout.VALID_FROM))
        .anyMatch(
            bound ->
                layout.dates().tryToRead(csv.value(bound.place)) instanceof Date start
                    && start.epochDay() > end.epochDay() + 1);
  }

  private boolean admitsToday(String role, Date day) {
    return switch (role) {
      case Layout.VALID_FROM -> day.epochDay() <= today.epochDay();
      case Layout.VALID_TO -> day.epochDay() >= today.epochDay();
      default -> day.epochDay() > today.epochDay();
    };
  }
}
