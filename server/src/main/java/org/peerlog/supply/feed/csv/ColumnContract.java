package org.peerlog.supply.feed.csv;

import static java.util.stream.Collectors.toSet;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.feed.ColumnNames;
import org.peerlog.supply.feed.Identifiers;

/**
 * Accounts for the columns of one sheet that are not read.
 *
 * <p>Invariant: under the {@linkplain Sheet#hasContract contract}, each is empty, is named in
 * {@code ignore}, only describes a row, or is a {@link Breach}. Only the file's author knows
 * whether a column withdraws a row or changes it, so no other name or value is interpreted.
 */
final class ColumnContract {
  private static final Set<String> DESCRIBING =
      Set.of("description", "name", "note", "notes", "comment", "remarks", "position", "price");
  private static final Set<String> WITHDRAWALS = Set.of("revoked", "withdrawn", "suspended");

  /** How an export keeps a spreadsheet from changing a text. */
  private static final Pattern TEXT_FORMULA = Pattern.compile("^=\"(.*)\"$");

  private static final int MOST_VALUES = 5;
  private static final int BREACH_BYTES = 2_000;

  /**
   * A column that the mapping file must read or ignore.
   *
   * @param heading what the header calls it, which is not its name if it is known by its number
   * @param line the first with one of the values
   * @param values the first few that differ
   */
  record Breach(String column, String heading, int line, Set<String> values, Kind kind) {}

  enum Kind {
    UNKNOWN,
    BEYOND_THE_HEADER,
    WITHDRAWAL,
    /** Not a column, but a line above a bill's header, which {@code ignore} names likewise. */
    NUMBER_IN_A_TITLE
  }

  private final CsvFile csv;
  private final Sheet sheet;
  private final BitSet settled = new BitSet();
  private final BitSet describing = new BitSet();
  private final Map<Integer, Breach> breaches = new TreeMap<>();
  private final Map<Integer, TitleNumbers> titlesByLine = new TreeMap<>();

  /**
   * @param read the places of the columns that give values or have a role
   * @param filtered those by which lines are taken or left out
   */
  ColumnContract(CsvFile csv, Sheet sheet, BitSet read, BitSet filtered) {
    this.csv = csv;
    this.sheet = sheet;
    settled.or(read);
    settled.or(filtered);
    Set<String> readNames = settled.stream().mapToObj(this::heading).collect(toSet());
    for (int place = 0; place < csv.header().size(); place++) {
      String heading = heading(place);
      // To ignore a column's namesake takes its number, or the name would say both things.
      boolean isIgnored = isIgnored(place) || (ignores(heading) && !readNames.contains(heading));
      if (isIgnored) {
        settled.set(place);
      } else if (DESCRIBING.contains(heading) && !read.get(place)) {
        describing.set(place);
      }
    }
  }

  /** Whether a whole value says that its row has been taken back. */
  static boolean isWithdrawal(String value) {
    String shown = TEXT_FORMULA.matcher(Identifiers.visible(value)).replaceFirst("$1");
    return WITHDRAWALS.contains(Identifiers.visible(shown).toLowerCase(Locale.ROOT));
  }

  /** Whether the mapping file's {@code ignore} names a column, which may be beyond the header. */
  boolean isIgnored(int place) {
    return ignores(ColumnNames.canonical(csv.nameOf(place)));
  }

  boolean onlyDescribes(int place) {
    return describing.get(place);
  }

  /** Looks at the current line, which is above the header, for what may be a base quantity. */
  void inspectTitle() {
    if (!sheet.hasContract() || !sheet.relation().equals("bom")) {
      return;
    }
    List<String> fields =
        IntStream.range(0, csv.width())
            .mapToObj(place -> csv.text(place).strip())
            .filter(text -> !text.isEmpty())
            .toList();
    if (TitleNumbers.in(fields, sheet.layout().ignored()) instanceof TitleNumbers title) {
      titlesByLine.put(csv.line(), title);
    }
  }

  boolean hasDoubtfulTitles() {
    return !titlesByLine.isEmpty();
  }

  /** A title may name one of the file's parts. */
  void notePart(String number) {
    titlesByLine.values().forEach(title -> title.passOver(number));
  }

  /** Looks at the current line, whether or not it is taken. */
  void inspect() {
    for (int place = settled.nextClearBit(0);
        place < csv.width();
        place = settled.nextClearBit(place + 1)) {
      String value = CsvFile.isBlank(csv.field(place)) ? "" : csv.value(place);
      if (!value.isEmpty() && (!describing.get(place) || isWithdrawal(value))) {
        note(place, value);
      }
    }
  }

  private void note(int place, String value) {
    boolean isBeyond = place >= csv.namedWidth();
    if (isBeyond && isIgnored(place)) {
      settled.set(place);
      return;
    }
    Breach breach = breaches.get(place);
    if (breach == null) {
      Fuel.spend(0, BREACH_BYTES);
      Kind kind =
          isBeyond ? Kind.BEYOND_THE_HEADER : onlyDescribes(place) ? Kind.WITHDRAWAL : Kind.UNKNOWN;
      String heading = isBeyond ? "" : "%.200s".formatted(csv.header().get(place));
      breach = new Breach(csv.nameOf(place), heading, csv.line(), new LinkedHashSet<>(), kind);
      breaches.put(place, breach);
    }
    breach.values.add("%.40s".formatted(value));
    settled.set(place, breach.values.size() > MOST_VALUES);
  }

  /** Of the lines so far. */
  List<Breach> breaches() {
    Stream<Breach> titles =
        titlesByLine.entrySet().stream()
            .filter(each -> each.getValue().mayGiveABase())
            .map(
                each ->
                    new Breach(
                        each.getValue().nameToIgnore(),
                        "",
                        each.getKey(),
                        Set.of(),
                        Kind.NUMBER_IN_A_TITLE));
    return sheet.hasContract()
        ? Stream.concat(titles, breaches.values().stream()).toList()
        : List.of();
  }

  /** The columns that are passed over, though the mapping file does not mention them. */
  List<String> passedOver() {
    return IntStream.range(0, csv.header().size())
        .filter(
            place ->
                breaches.containsKey(place)
                    ? !sheet.hasContract()
                    : !settled.get(place) && !csv.header().get(place).isEmpty())
        .mapToObj(csv::nameOf)
        .toList();
  }

  private String heading(int place) {
    return ColumnNames.canonical(csv.header().get(place));
  }

  private boolean ignores(String name) {
    Set<String> ignored = sheet.layout().ignored();
    return sheet.hasContract()
        ? ignored.contains(name) && !name.isEmpty() && !name.equals(Layout.ALL)
        : ignored.contains(name) || ignored.contains(Layout.ALL);
  }
}
