package org.peerlog.supply.feed.csv;

import static org.peerlog.supply.feed.csv.StateWords.ENDED;
import static org.peerlog.supply.feed.csv.StateWords.IN_FORCE;
import static org.peerlog.supply.feed.csv.StateWords.MENTIONS_AN_END;
import static org.peerlog.supply.feed.csv.StateWords.MENTIONS_FORCE;
import static org.peerlog.supply.feed.csv.StateWords.NO;
import static org.peerlog.supply.feed.csv.StateWords.NOTHING;
import static org.peerlog.supply.feed.csv.StateWords.YES;
import static org.peerlog.supply.feed.csv.StateWords.mentioning;
import static org.peerlog.supply.feed.csv.StateWords.words;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.feed.ColumnNames;

/**
 * Watches the columns that are not read, but whose names or values say that they may withdraw a
 * row, or change it. Where one seems to, the file can be read in two ways, and the mapping must
 * choose.
 */
final class UnreadColumns {
  /** A row too many in one of these can pass a part. In a bill, it adds one to the audit. */
  private static final Set<String> GRANTING =
      Set.of("certificate", "site_certificate", "waiver", "standard", "raw");

  private static final Predicate<String> STATE =
      words(
          ".*(status|state|active|valid|standing)(code|flag|id|text|name|desc.*|ind.*|yn)?|(is)?current");
  private static final Predicate<String> END =
      words(".*(revo[kc]|withdraw|suspen|cancel|delet|obsolete|inactive|invalid|superseded).*");

  /** For a name whose words run together. */
  private static final Predicate<String> END_OF_A_GRANT =
      END.or(
          words(
              ".*(terminated|terminationda|date(of)?termination|voided).*|void(date)?|(is)?(expired|lapsed|b?locked)(on)?"));

  private static final Pattern NEGATED_WORD =
      Pattern.compile("\\b(not|non|never|no longer|nicht) \\S+");
  private static final Predicate<String> LIKE_A_DAY = words(".*\\d[-./ ]\\w+[-./ ]\\d.*|\\d{8}");

  /** Under these names, {@code N}, {@code NO} and {@code 0} are codes and not flags. */
  private static final Predicate<String> CODES =
      words(
          "(part|item|drawing|doc(ument)?|cert(ificate)?|issuing|issuer|supplier)?"
              + "(rev(ision)?|version|country(oforigin)?|land|plant|werk)(code|id|no|number|level)?");

  private static final Predicate<String> REMARKS =
      words(".*(remark|comment|note|bemerkung)(s|en)?");
  private static final Predicate<String> DESCRIPTION =
      mentioning(
          "name|desc|description|designation|nomenclature|title|scope|bezeichnung|benennung"
              + "|(part|item|material|product)(name|desc|description)|material ?text");

  /** Flags that say what a part is like, or how its papers are kept. No value withdraws a row. */
  private static final Predicate<String> PROPERTIES =
      words(
          "(is)?((itar|ear|export)(controlled)?|dualuse|(safety|flight)?critical|seriali[sz]ed"
              + "|hazmat|hazardous|copyonfile)");

  /** A number under such a name counts pieces, and is no flag. */
  private static final Predicate<String> TALLIES =
      words("(blocked|rejected)(stock|qty|quantity|lots|pieces)");

  private static final Predicate<String> COUNT = words("\\d{1,4}");
  private static final Predicate<String> BASE = words("per|(bom)?base(quantity|qty)|basismenge");
  private static final Predicate<String> ONE = words("|1([.,]0{1,2}|[.,]0{4,})?");
  private static final Map<String, Predicate<String>> OTHER_NAMES =
      Map.of(
          "supplier", words(".*(vendor|manufacturer|maker|lieferant|hersteller).*"),
          "quantity", words(".*(qty|menge).*"));

  private static final Predicate<String> SOURCE =
      words(
          "(supplier|vendor|source|manufacturer|mfr|mfg|maker|lieferant|hersteller|part|component)+(name|id|no|number|code)?");
  private static final Predicate<String> ALTERNATIVES = words("(alternat(iv)?e|substitute)s?");

  /** What sets a second source's column apart from the first's, wherever in its name. */
  private static final Pattern ANOTHER =
      Pattern.compile(
          "(?i)[2-9](nd|rd)?|alt(ernat(e|ive))?$|(?<!\\p{L})(alt(ernat(e|ive))?|second(ary)?|other|backup|substitute|[bc](?!\\p{L}))");

  private final CsvFile csv;
  private final Sheet sheet;
  private final List<Watch> watches = new ArrayList<>();
  private final List<Integer> alternatives = new ArrayList<>();
  private final List<Marks> marks = new ArrayList<>();

  /**
   * @param use gives the setting that would take a field into account
   */
  private record Watch(int place, Predicate<String> isHarmless, UnaryOperator<String> use) {}

  /** Whatever its name, a column that marks some rows as in force says that the others are not. */
  private static final class Marks {
    private final int place;
    private final Set<Mark> seen = EnumSet.noneOf(Mark.class);
    private final boolean areCodes;
    private final boolean areRemarks;
    private final boolean mayAllBeWithdrawn;
    private int firstUnmarkedLine;
    private String firstUnmarked = "";
    private int firstFlagLine;
    private String firstFlag = "";

    /** How many more fields say that their rows are in force than do not. */
    private long majority;

    private boolean hasOtherSingleWord;

    /**
     * @param mayAllBeWithdrawn whether nothing says which of a flag's values is the good one
     */
    Marks(int place, String column, boolean mayAllBeWithdrawn) {
      this.place = place;
      this.areCodes =
          CODES.or(PROPERTIES).or(TALLIES).test(ColumnNames.letters(column))
              && !column.contains("(");
      this.areRemarks = REMARKS.test(ColumnNames.letters(column));
      this.mayAllBeWithdrawn = mayAllBeWithdrawn;
    }

    void add(int line, String field) {
      Mark mark = Mark.of(field);
      if (areCodes && (mark == Mark.SET || mark == Mark.UNSET)) {
        mark = Mark.OTHER;
      }
      seen.add(mark);
      hasOtherSingleWord |= mark == Mark.OTHER && !field.contains(" ");
      majority += mark == Mark.STATE_IN_FORCE ? 1 : -1;
      if (firstFlagLine == 0 && (mark == Mark.UNSET || (mark == Mark.SET && !field.equals("1")))) {
        firstFlagLine = line;
        firstFlag = field;
      }
      if (firstUnmarkedLine == 0 && mark != Mark.SET && mark != Mark.STATE_IN_FORCE) {
        firstUnmarkedLine = line;
        firstUnmarked = field;
      }
    }

    /** A flag that is the same in every row may withdraw them all. */
    boolean areUnexplainedFlags() {
      return mayAllBeWithdrawn
          && firstFlagLine > 0
          && !seen.contains(Mark.OTHER)
          && !seen.contains(Mark.NUMBER);
    }

    /** Among other numbers, 0 and 1 are no flags. */
    boolean setRowsApart() {
      if (seen.contains(Mark.STATE_IN_FORCE)
          && (!areRemarks || majority >= 0 || hasOtherSingleWord || seen.contains(Mark.UNSET))
          && Stream.of(Mark.UNSET, Mark.ZERO, Mark.NUMBER, Mark.OTHER).anyMatch(seen::contains)) {
        return true;
      }
      boolean mayBeUnset =
          seen.contains(Mark.ZERO) || (seen.contains(Mark.BLANK) && !seen.contains(Mark.OTHER));
      return seen.contains(Mark.SET)
          && (seen.contains(Mark.UNSET) || (mayBeUnset && !seen.contains(Mark.NUMBER)));
    }
  }

  private enum Mark {
    SET,
    ZERO,
    UNSET,
    BLANK,
    STATE_IN_FORCE,
    NUMBER,
    OTHER;

    static Mark of(String field) {
      if (YES.test(field)) {
        return SET;
      } else if (NO.test(field)) {
        return field.equals("0") ? ZERO : UNSET;
      } else if (NOTHING.test(field)) {
        return BLANK;
      } else if (IN_FORCE.test(field)) {
        return STATE_IN_FORCE;
      }
      return field.chars().allMatch(Character::isDigit) ? NUMBER : OTHER;
    }
  }

  UnreadColumns(CsvFile csv, Sheet sheet) {
    this.csv = csv;
    this.sheet = sheet;
  }

  /**
   * Watches for a state or a base quantity, and returns whether the column's name suggests one.
   *
   * @param hasSkips whether the mapping file leaves lines out by this column, and so knows its
   *     codes
   */
  boolean watch(int place, boolean hasSkips) {
    boolean grants = GRANTING.contains(sheet.relation());
    if (!grants && !sheet.relation().equals("bom")) {
      return false;
    }
    String column = csv.nameOf(place);
    String name = ColumnNames.letters(column);
    UnaryOperator<String> skip = field -> "skip { \"%s\" = \"%s\" }".formatted(column, field);
    if (!grants && BASE.test(name)) {
      watches.add(new Watch(place, ONE, _ -> "columns.per = \"%s\"".formatted(column)));
      return true;
    }
    Matcher another = ANOTHER.matcher(column.replaceAll("[()]", " "));
    if (!grants
        && (ALTERNATIVES.test(name) || (another.find() && namesASource(another.replaceAll(""))))) {
      alternatives.add(place);
    }
    String words = ColumnNames.words(column);
    boolean namesAnEnd = grants && MENTIONS_AN_END.test(words);
    Predicate<String> isCount = TALLIES.test(name) && !column.contains("(") ? COUNT : _ -> false;
    if (grants) {
      watchUnderALegend(place, column);
    }
    boolean namesForce = MENTIONS_FORCE.test(words) && !namesAnEnd;
    if ((grants ? END_OF_A_GRANT : END).test(name) || (namesAnEnd && sheet.hasApprovals())) {
      watches.add(new Watch(place, harmlessUnderAnEnd(words).or(isCount), skip));
      return true;
    }
    boolean isState = STATE.test(name);
    if (isState && grants && !hasSkips) {
      String only = "only { \"%s\" = [...] }".formatted(column);
      watches.add(new Watch(place, IN_FORCE.or(YES).or(String::isEmpty), _ -> only));
    } else if (isState || grants) {
      boolean isFlag = isState || IN_FORCE.test(name) || (namesForce && sheet.hasApprovals());
      watches.add(new Watch(place, (isFlag ? ENDED.or(NO) : ENDED).negate(), skip));
    }
    if (namesAnEnd) { // In a list of parts, it may be a stock that is blocked.
      watches.add(new Watch(place, YES.or(LIKE_A_DAY).negate().or(isCount), skip));
    } else if (sheet.hasApprovals() && !DESCRIPTION.test(words)) {
      watches.add(new Watch(place, MENTIONS_AN_END.negate(), skip));
    }
    if (grants) {
      marks.add(
          new Marks(place, column, sheet.hasApprovals() && !hasSkips && !isState && !namesForce));
    }
    return isState;
  }

  /** Also as the file calls the line's own part or supplier. */
  private boolean namesASource(String column) {
    String name = ColumnNames.letters(column);
    return SOURCE.test(name)
        || Stream.of("part", "supplier")
            .flatMap(own -> Stream.ofNullable(sheet.layout().columns().get(own)))
            .anyMatch(own -> ColumnNames.letters(own).equals(name));
  }

  /**
   * Brackets that speak of an end, or explain codes, may turn any flag round. They are not read, so
   * a field under them must say in words that its row is in force.
   */
  private void watchUnderALegend(int place, String column) {
    int start = column.indexOf('(');
    String legend = start < 0 ? "" : column.substring(start);
    if (MENTIONS_AN_END.or(END_OF_A_GRANT).test(legend)
        || (legend.contains("=") && MENTIONS_FORCE.test(legend))) {
      String name = ColumnNames.words(column);
      Predicate<String> answer =
          IN_FORCE.test(name) ? YES : MENTIONS_AN_END.test(name) ? NO : _ -> false;
      watches.add(
          new Watch(
              place,
              NOTHING.or(IN_FORCE).or(answer),
              _ -> "only { \"%s\" = [...] }".formatted(column)));
    }
  }

  /** Only a negation that stands just before a word turns that word round. */
  private static Predicate<String> harmlessUnderAnEnd(String words) {
    String affirmed = NEGATED_WORD.matcher(words).replaceAll("");
    boolean deniesForce = MENTIONS_FORCE.test(words) && !MENTIONS_FORCE.test(affirmed);
    boolean affirmsAnEnd =
        MENTIONS_AN_END.test(affirmed) || END_OF_A_GRANT.test(ColumnNames.letters(affirmed));
    return deniesForce || (affirmsAnEnd && !MENTIONS_FORCE.test(affirmed))
        ? NO.or(NOTHING)
        : NOTHING;
  }

  /**
   * Watches for the values of one of the relation's columns, which the file seems to lack.
   *
   * @param belongsThere tells such a value, whatever its column is called
   */
  void watchFor(String absent, int place, Predicate<String> belongsThere) {
    String column = csv.nameOf(place);
    String name = ColumnNames.letters(column);
    boolean isNamedSo =
        name.contains(ColumnNames.letters(absent))
            || OTHER_NAMES.getOrDefault(absent, _ -> false).test(name);
    watches.add(
        new Watch(
            place,
            isNamedSo ? String::isEmpty : belongsThere.negate(),
            _ -> "columns.%s = \"%s\"".formatted(absent, column)));
  }

  /** Refuses the current row if one of the columns may change its meaning. */
  void check() {
    Fuel.spend(watches.size() + alternatives.size() + marks.size(), 0);
    for (Watch watch : watches) {
      String field = csv.value(watch.place);
      if (!watch.isHarmless.test(field)) {
        throw new BadFieldException(doubt(watch.place, field, watch.use.apply(field)));
      }
    }
    for (int place : alternatives) {
      if (!NOTHING.or(NO).test(csv.value(place))) {
        throw new BadFieldException(
            ("%s is \"%s\", which may be a second source that audits would miss; give it a line of"
                    + " its own, or say ignore = [\"%1$s\"] in the mapping file")
                .formatted(csv.nameOf(place), csv.value(place)));
      }
    }
    marks.forEach(each -> each.add(csv.line(), csv.value(each.place)));
  }

  /** After the last row, so that the rows' order makes no difference. */
  void checkMarks() {
    for (Marks each : marks) {
      if (each.setRowsApart()) {
        throw doubtOfMark(each.place, each.firstUnmarkedLine, each.firstUnmarked);
      }
      if (each.areUnexplainedFlags()) {
        throw doubtOfMark(each.place, each.firstFlagLine, each.firstFlag);
      }
    }
  }

  private BadFileException doubtOfMark(int place, int line, String field) {
    String only = "only { \"%s\" = [...] }".formatted(csv.nameOf(place));
    return new BadFileException(sheet.input().name(), line, doubt(place, field, only));
  }

  private String doubt(int place, String field, String use) {
    return ("%s is \"%s\", which may change what this line means; in the mapping file, say either"
            + " %s or ignore = [\"%s\"]")
        .formatted(csv.nameOf(place), field, use, csv.nameOf(place));
  }
}
