package org.peerlog.supply.feed.csv;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.feed.csv.StateWords.mentioning;
import static org.peerlog.supply.feed.csv.StateWords.words;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.ColumnNames;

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

  /** Such a column may also hold a name or a place, so only a later day in it matters. */
  private static final Predicate<String> PERHAPS_A_START =
      words(
          "(?!.*next).*(effective|validfrom).*|(?!.*(next|renew|reissu|recert|audit|surveil))"
              + ".*((issue|ausgestellt|since|from|begin|start|effective|notbefore|asof).*|certification(date)?)");

  /** Of a name's words. Only a day in such a column matters. */
  private static final Predicate<String> PERHAPS_AN_END =
      mentioning(
              "end(s|e|ing|date)?|\\w*(expir|lapse|ablauf|(?<!de)terminat)\\w*|ceased?|cessation|closed|stop(ped)?|exp|until|till|thru|bis|(valid\\w*|effective)"
                  + " (to|through)")
          .and(mentioning("previous|prev|prior|former|old|original").negate());

  /** Under any other name that is like these, a later day is no start. */
  private static final Predicate<String> PLAN =
      words(
          ".*(next|renew|reissu|recert|audit|surveil|review|inspect|remind|warn|notify|closure|follow|due|plan(?!t)).*");

  private static final Predicate<String> UNBOUNDED =
      words("all|always|unlimited|indefinite(ly)?|permanent");

  private final CsvFile csv;
  private final Layout layout;
  private final Date today;
  private final boolean isApproval;
  private final boolean isRevocation;
  private final List<Bound> bounds = new ArrayList<>();

  private final List<Integer> perhapsStarts = new ArrayList<>();
  private final List<Integer> perhapsEnds = new ArrayList<>();

  /** If an approval's file has no {@code issued}, any unread column may be that. */
  private final List<Integer> perhapsIssued = new ArrayList<>();

  private final List<DateStyle> ambiguousStyles =
      Stream.of("M/d/yyyy", "d/M/yyyy")
          .map(each -> requireNonNull(DateStyle.like(each, "")))
          .toList();
  private final boolean hasIssued;

  /** The place of an approval's last day in its row, or -1. */
  private final int lastDay;

  private record Bound(int place, String role, boolean isMapped) {}

  Validity(CsvFile csv, Sheet sheet, Date today) {
    this.csv = csv;
    this.layout = sheet.layout();
    this.isApproval = sheet.hasApprovals();
    this.hasIssued = isApproval && csv.find(layout.columns().getOrDefault("issued", "issued")) >= 0;
    List<String> names = sheet.columns().stream().map(Column::name).toList();
    this.lastDay = isApproval ? Math.max(names.indexOf("expires"), names.indexOf("until")) : -1;
    this.isRevocation = sheet.relation().equals("revoked");
    this.today = today;
  }

  void add(int place, String role) {
    bounds.add(new Bound(place, role, true));
  }

  /** Watches a column that is not read, and says so, if its name is like that of a bound. */
  boolean suspect(int place) {
    String name = ColumnNames.letters(csv.nameOf(place));
    boolean isStart = START.matcher(name).matches() && !name.equals("valid");
    boolean isEnd = END.matcher(name).matches();
    if (isApproval && !isStart && !isEnd) {
      if (PERHAPS_AN_END.test(ColumnNames.words(csv.nameOf(place).replaceAll("[()]", " ")))
          && !PLAN.test(name)) {
        perhapsEnds.add(place);
      }
      if (PERHAPS_A_START.test(name)) {
        perhapsStarts.add(place);
      } else if (!hasIssued && !PLAN.test(name)) {
        perhapsIssued.add(place);
      }
    }
    return (isStart || isEnd)
        && bounds.add(new Bound(place, isStart ? Layout.VALID_FROM : Layout.VALID_TO, false));
  }

  /** Why the current row is not valid today; null if it is. */
  @Nullable String whyInvalid() {
    for (Bound bound : bounds) {
      String field = csv.value(bound.place);
      String column = csv.nameOf(bound.place);
      if (field.isEmpty() || UNBOUNDED.test(field)) {
        continue;
      }
      if (bound.isMapped) {
        Date day = layout.dates().read(column, field);
        if (admits(bound.role, day, today)) {
          continue;
        }
        if (bound.role.equals(Layout.VALID_FROM)) {
          return column + " is still to come";
        }
        refusePlaceholder(column, field, day);
        return column + " has passed";
      }
      if (!(layout.dates().tryToRead(field) instanceof Date day)
          || !admits(bound.role, day, today)) {
        throw doubt(bound.place, bound.role);
      }
    }
    for (int place : perhapsStarts) {
      if (mayBeADay(place, day -> !admits(Layout.VALID_FROM, day, today))) {
        throw doubt(place, Layout.VALID_FROM);
      }
    }
    return null;
  }

  /**
   * Makes the current line's certificate or waiver end no later than the line does, so that audits
   * of later days see that.
   */
  void endWithItsLine(Value[] row) {
    if (lastDay < 0 || !(row[lastDay] instanceof Date)) {
      return;
    }
    for (Bound bound : bounds) {
      if (!bound.role.equals(Layout.VALID_FROM)
          && dayAt(bound.place) instanceof Date end
          && !admits(bound.role, end, (Date) row[lastDay])) {
        if (!bound.isMapped) {
          throw doubt(bound.place, bound.role, "end before its last day");
        }
        row[lastDay] =
            bound.role.equals(Layout.VALID_TO)
                ? end
                : Date.of(LocalDate.ofEpochDay(end.epochDay() - 1L));
      }
    }
    for (int place : perhapsEnds) {
      if (row[lastDay].compareTo(today) >= 0
          && mayBeADay(place, day -> day.compareTo(row[lastDay]) < 0)) {
        throw doubt(place, Layout.VALID_TO, "end before its last day");
      }
    }
    for (int place : perhapsIssued) {
      if (!csv.value(place).chars().allMatch(Character::isDigit)
          && dayAt(place) instanceof Date day
          && day.compareTo(today) > 0
          && day.compareTo(row[lastDay]) < 0) {
        throw doubt(place, Layout.VALID_FROM);
      }
    }
  }

  private BadFieldException doubt(int place, String role) {
    return doubt(place, role, "not be valid today");
  }

  private BadFieldException doubt(int place, String role, String effect) {
    String column = csv.nameOf(place);
    if (isRevocation) {
      return new BadFieldException(
          ("%s is \"%s\", but a revocation counts until its part is certified anew; say ignore ="
                  + " [\"%s\"] in the mapping file")
              .formatted(column, csv.value(place), column));
    }
    return new BadFieldException(
        ("%s is \"%s\", so this line may %s; in the mapping file, say either"
                + " columns.%s = \"%s\" or ignore = [\"%s\"]")
            .formatted(column, csv.value(place), effect, role, column, column));
  }

  /** Whether any reading of an unread column's field is such a day. */
  private boolean mayBeADay(int place, Predicate<Date> test) {
    return (dayAt(place) == null ? ambiguousStyles : List.of(layout.dates()))
        .stream()
            .anyMatch(
                style -> style.tryToRead(csv.value(place)) instanceof Date day && test.test(day));
  }

  private @Nullable Date dayAt(int place) {
    return layout.dates().tryToRead(csv.value(place));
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
      if (bound.isMapped
          && bound.role.equals(Layout.VALID_FROM)
          && dayAt(bound.place) instanceof Date day
          && !admits(bound.role, day, first)) {
        first = day;
      }
    }
    for (Bound bound : bounds) {
      if (bound.isMapped
          && dayAt(bound.place) instanceof Date end
          && !admits(bound.role, end, first)
          && !isPlaceholder(end)) {
        return null;
      }
    }
    return first;
  }

  /**
   * For "no end", many programs write the first day of their calendar. Others write a year such as
   * 40 or 99, which a spreadsheet puts in the last century.
   */
  private boolean isPlaceholder(Date end) {
    LocalDate day = LocalDate.ofEpochDay(end.epochDay());
    boolean endsALongGoneYear = day.getYear() < 2000 && day.getDayOfYear() == day.lengthOfYear();
    return end.epochDay() <= 0 || endsALongGoneYear || startsAfter(end);
  }

  private void refusePlaceholder(String column, String field, Date end) {
    if (isPlaceholder(end)) {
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
                dayAt(bound.place) instanceof Date start && start.epochDay() > end.epochDay() + 1);
  }

  private static boolean admits(String role, Date bound, Date day) {
    return switch (role) {
      case Layout.VALID_FROM -> bound.epochDay() <= day.epochDay();
      case Layout.VALID_TO -> bound.epochDay() >= day.epochDay();
      default -> bound.epochDay() > day.epochDay();
    };
  }
}
