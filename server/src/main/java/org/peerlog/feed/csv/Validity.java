package org.peerlog.feed.csv;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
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

  /** Watches a column that is not read, if its name is like that of a bound. */
  void suspect(int place) {
    String name = CsvFile.canonical(csv.header().get(place)).replace("_", "");
    if (START.matcher(name).matches()) {
      bounds.add(new Bound(place, Layout.VALID_FROM, false));
    } else if (END.matcher(name).matches()) {
      bounds.add(new Bound(place, Layout.VALID_TO, false));
    }
  }

  /** Whether the current row is valid today. */
  boolean holds() {
    for (int i = 0; i < bounds.size(); i++) {
      Bound bound = bounds.get(i);
      String field = csv.text(bound.place);
      String column = csv.header().get(bound.place);
      if (field.isEmpty() || layout.blanks().contains(field)) {
        continue;
      }
      if (bound.isMapped) {
        Date day = layout.dates().read(column, field);
        if (!admitsToday(bound.role, day)) {
          refusePlaceholder(column, field, day);
          return false;
        }
      } else if (!(layout.dates().tryToRead(field) instanceof Date day)
          || !admitsToday(bound.role, day)) {
        throw new BadFieldException(
            ("%s is \"%s\", so this line may not be valid today; in the mapping file, say either"
                    + " columns.%s = \"%s\" or ignore = [\"%s\"]")
                .formatted(column, field, bound.role, column, column));
      }
    }
    return true;
  }

  /** For "no end", many programs write the first day of their calendar. */
  private static void refusePlaceholder(String column, String field, Date day) {
    if (day.epochDay() == 0 || LocalDate.ofEpochDay(day.epochDay()).getYear() <= 1904) {
      throw new BadFieldException(
          ("%s is \"%s\", which often means that the line has no end; if so, say blank = [\"%s\"]"
                  + " in the mapping file, and otherwise skip { \"%s\" = \"%s\" }")
              .formatted(column, field, field, column, field));
    }
  }

  private boolean admitsToday(String role, Date day) {
    return switch (role) {
      case Layout.VALID_FROM -> day.epochDay() <= today.epochDay();
      case Layout.VALID_TO -> day.epochDay() >= today.epochDay();
      default -> day.epochDay() > today.epochDay();
    };
  }
}
