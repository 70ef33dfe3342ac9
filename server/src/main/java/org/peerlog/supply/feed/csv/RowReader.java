package org.peerlog.supply.feed.csv;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.ColumnNames;
import org.peerlog.supply.feed.csv.RowValues.Likeness;

/**
 * Finds a relation's columns in one file, and decides which of its lines are rows.
 *
 * <p>Invariant: each line gives a row, is refused, or is among the {@link LeftOutLines}.
 */
final class RowReader {
  /** The names under which a bill's column of units is read with no word from the mapping file. */
  private static final Set<String> UNIT_NAMES = Set.of("unit", "uom", "unit_of_measure");

  private final Sheet sheet;
  private final Layout layout;
  private final List<Column> columns;
  private final CsvFile csv;
  private final Date today;
  private final ValidDays validity;
  private final ColumnContract contract;
  private final LineShape shape;
  private final RowValues values;
  private final RowCount count;
  private final TitleLines titles;
  private final ContinuationLines continuations;
  private final boolean isStandard;

  /** The node checks a part's certificates, since it knows their revocations. */
  private final @Nullable ApprovalStates states;

  /** For each of the relation's columns, its place in the file, or -1. */
  private final int[] places;

  /** The places of the columns that give values or have a role. */
  private final BitSet used = new BitSet();

  /** By place, the values of the lines whose parts the peer makes. */
  private final Map<Integer, Set<String>> made;

  /** By place, the values whose lines withdraw nothing. */
  private final Map<Integer, Set<String>> notWithdrawn;

  private final List<RowFilter> filters = new ArrayList<>();
  private final LeftOutLines leftOut = new LeftOutLines();

  private @Nullable Date comingStart;
  private boolean mayBeRevoked;
  private boolean hasTakenALine;
  private int levelPlace = -1;
  private int perPlace = -1;
  private List<Integer> unitPlaces = List.of();

  RowReader(CsvFile csv, Sheet sheet, Date today) {
    this.sheet = sheet;
    this.layout = sheet.layout();
    this.columns = sheet.columns();
    this.isStandard = StandardRules.RELATIONS.contains(sheet.relation());
    this.csv = csv;
    this.today = today;
    this.count = new RowCount(csv, sheet);
    this.validity = new ValidDays(csv, sheet, today);
    this.places = columns.stream().map(Column::name).mapToInt(this::findOwn).toArray();
    findRoles();
    Map<Integer, Set<String>> skips = byPlace(layout.skips());
    Map<Integer, Set<String>> kept = byPlace(layout.kept());
    this.made = byPlace(layout.made());
    this.notWithdrawn = byPlace(layout.notWithdrawn());
    var tested = new BitSet();
    Stream.of(skips, kept, made).forEach(lists -> lists.keySet().forEach(tested::set));
    if (unitPlaces.isEmpty() && Sheet.dropsUnits(sheet.relation(), columns)) {
      findUnit(tested);
    }
    this.contract = new ColumnContract(csv, sheet, used, tested);
    tested.stream().forEach(place -> addFilter(place, skips.get(place), kept.get(place)));
    var needed = (BitSet) used.clone();
    needed.or(tested);
    if (!sheet.hasContract()) {
      csv.refuseNamesakes(needed);
    }
    this.shape = new LineShape(csv, sheet, contract, needed, !tested.isEmpty());
    this.values = new RowValues(csv, sheet, places, perPlace, unitPlaces);
    this.continuations = new ContinuationLines(csv, sheet, places);
    int keyPlace = IntStream.of(places).filter(place -> place >= 0).findFirst().orElse(0);
    boolean hasStates = hasApprovals() && !filters.isEmpty();
    this.states = hasStates && !isRegister() ? new ApprovalStates(csv, used) : null;
    this.titles = new TitleLines(csv, sheet, keyPlace, used.length());
  }

  TitleLines titles() {
    return titles;
  }

  ColumnContract contract() {
    return contract;
  }

  RowValues values() {
    return values;
  }

  LeftOutLines leftOut() {
    return leftOut;
  }

  /** Goes past the header. A line above it that may be a row was sorted there, and is refused. */
  void skipTitle() throws IOException {
    while (csv.nextAboveHeader()) {
      shape.checkQuotesOfTitle();
      if (!isSkipped()) {
        titles.check(layout.isIndented() ? Likeness.NO_ROW : values.likeness());
        contract.inspectTitle();
      }
      leftOut.add(csv.line(), "the title \"%.40s\"".formatted(csv.text(0)));
    }
    shape.checkQuotes();
  }

  private boolean isSkipped() {
    return filters.stream().anyMatch(filter -> filter.skips(csv.value(filter.place)));
  }

  boolean next() throws IOException {
    while (csv.next()) {
      shape.checkQuotes();
      if (!csv.repeatsHeader(() -> values.likeness() == Likeness.ROW)
          || (!isStandard && values.likeness().compareTo(Likeness.TEXTS) >= 0)) {
        if (!count.takesAsRow()) {
          continue;
        }
        contract.inspect();
        if (contract.hasDoubtfulTitles()) {
          Stream.of("assembly", "part").map(this::fieldOrDefault).forEach(contract::notePart);
        }
        return true;
      }
      leftOut.add(csv.line(), "the header again");
      count.passHeader();
    }
    count.end();
    shape.checkEnd();
    return false;
  }

  private String fieldOrDefault(String column) {
    int place = places[columns.stream().map(Column::name).toList().indexOf(column)];
    return csv.value(place).isEmpty()
        ? layout.defaults().getOrDefault(column, "")
        : csv.value(place);
  }

  /** The first day of a row that {@link #isLeftOut} because that is still to come. */
  @Nullable Date comingStart() {
    return comingStart;
  }

  /** For a row inside a part that comes on that day: its own first day, or null if it has none. */
  @Nullable Date firstDayFrom(Date day) {
    return filters.stream().anyMatch(filter -> filter.leavesOut(csv.value(filter.place)))
        ? null
        : validity.firstDayFrom(day);
  }

  /** See {@link ValidDays#endWithItsLine}. */
  void endWithItsLine(Value[] row) {
    validity.endWithItsLine(row);
  }

  boolean lacksLineEnd() {
    return csv.lacksLineEnd() && !count.isClosed();
  }

  /** See {@link RowCount}. */
  long rows() {
    return count.rows();
  }

  /** False if no row {@link #isLeftOut}. */
  boolean mayLeaveOut() {
    return !filters.isEmpty() || validity.hasDays();
  }

  int line() {
    return csv.line();
  }

  /** The field that gives the row's depth in an indented bill. */
  String level() {
    return csv.text(levelPlace);
  }

  /** Whether the mapping file's {@code made} says that the peer makes this line's part. */
  boolean isMade() {
    return !made.isEmpty()
        && made.entrySet().stream()
            .allMatch(listed -> listed.getValue().contains(csv.value(listed.getKey())));
  }

  /** By their columns' names, the fields that may tell this line from an equal one. */
  Map<String, String> distinctions() {
    Map<String, String> fields = new TreeMap<>();
    for (RowFilter filter : filters) {
      if (filter.takesSeveralValues()
          && !contract.isIgnored(filter.place)
          && !used.get(filter.place)) {
        fields.put(csv.nameOf(filter.place), csv.value(filter.place));
      }
    }
    return fields;
  }

  /** For a row that {@link #isLeftOut}: whether it is an approval that may have been withdrawn. */
  boolean mayBeRevoked() {
    return mayBeRevoked;
  }

  /**
   * For a row that {@link #isLeftOut}: whether it is a declaration, expired or not, whose part
   * could fall to the part {@code *}.
   */
  boolean mayHideADeclaration() {
    return sheet.hasContract()
        && sheet.relation().equals("declaration")
        && comingStart == null
        && notWithdrawn.entrySet().stream()
            .noneMatch(listed -> listed.getValue().contains(csv.value(listed.getKey())));
  }

  /** For a row that {@link #isLeftOut}: whether a filtered value says that it is withdrawn. */
  boolean isCalledWithdrawn() {
    return filters.stream().anyMatch(each -> ColumnContract.isWithdrawal(csv.value(each.place)));
  }

  /**
   * A register may give the day of a revocation as the last day, so an expiry does not outweigh
   * that word.
   */
  private boolean mayWithdraw(RowFilter filter) {
    String field = csv.value(filter.place);
    return filter.leavesOut(field)
        && (ColumnContract.isWithdrawal(field)
            || !(notWithdrawn.getOrDefault(filter.place, Set.of()).contains(field)
                || used.get(filter.place)
                || hasExpired()));
  }

  private boolean isRegister() {
    return sheet.hasContract() && sheet.relation().equals("certificate");
  }

  private boolean hasApprovals() {
    return sheet.hasContract() && sheet.hasApprovals();
  }

  private boolean hasExpired() {
    return lastDay() instanceof Date last && last.compareTo(today) < 0;
  }

  /** Of a certificate or a waiver, if it can be read. */
  @Nullable Date lastDay() {
    return layout.dates().tryToRead(csv.value(places[sheet.lastDayColumn()]));
  }

  /** Whether the mapping file leaves this row out, by a value or by its dates. */
  boolean isLeftOut() {
    comingStart = null;
    mayBeRevoked = false;
    Fuel.spend(filters.size() + unitPlaces.size(), 0);
    for (RowFilter filter : filters) {
      String field = csv.value(filter.place);
      if (filter.leavesOut(field)) {
        if (!filter.skips(field) || filter.place >= csv.width() || csv.width() > csv.namedWidth()) {
          shape.check(); // Or a line that was cut short or shifted would go without a word.
        }
        if (hasTakenALine && filters.stream().noneMatch(this::leavesOutByAValue)) {
          continuations.refuse(filter.place);
        }
        leftOut.add(
            line(),
            csv.nameOf(filter.place)
                + " is \""
                + field.substring(0, Math.min(40, field.length()))
                + '"');
        mayBeRevoked = hasApprovals() && filters.stream().anyMatch(this::mayWithdraw);
        if (states != null && mayBeRevoked) {
          states.note(/* isTaken= */ false);
        }
        return true;
      }
    }
    shape.check();
    if (validity.whyInvalid() instanceof String reason) {
      leftOut.add(line(), reason);
      comingStart = validity.comingStart();
      return true;
    }
    boolean isTaken = filters.stream().allMatch(filter -> filter.takes(csv.value(filter.place)));
    if (isTaken && states != null) {
      states.note(/* isTaken= */ true);
    }
    hasTakenALine |= isTaken;
    return !isTaken;
  }

  private boolean leavesOutByAValue(RowFilter filter) {
    String field = csv.value(filter.place);
    return !field.isEmpty() && filter.leavesOut(field);
  }

  /** The place of one of the relation's columns, or -1. */
  private int findOwn(String name) {
    boolean isTaken = !layout.columns().containsKey(name) && isMappedToAnother(name);
    boolean isByLevels =
        layout.isIndented() && name.equals("assembly") && layout.ignored().contains(name);
    int place = isTaken || isByLevels ? -1 : use(layout.columns().getOrDefault(name, name));
    if (place >= 0 && sheet.hasContract() && isNamedInIgnore(place)) {
      throw new BadFileException(
          sheet.input().name(),
          0,
          "%s is the column %s of %s, so it can't be ignored; take it out of %3$s.ignore"
              .formatted(csv.nameOf(place), name, sheet.relation()));
    }
    return place;
  }

  private void findRoles() {
    for (String role : Layout.ROLES) {
      boolean isStored = columns.stream().anyMatch(column -> column.name().equals(role));
      if (!isStored && layout.columns().get(role) instanceof String name) {
        if (role.equals(Layout.LEVEL) || role.equals(Layout.OUTLINE)) {
          levelPlace = use(name);
        } else if (role.equals(Layout.PER)) {
          perPlace = use(name);
        } else if (role.equals(Layout.UNIT)) {
          unitPlaces = List.of(use(name));
        } else {
          validity.add(use(name), role);
        }
      }
    }
  }

  private void addFilter(int place, @Nullable Set<String> skipped, @Nullable Set<String> kept) {
    boolean isOpen =
        kept == null
            ? isNamedInIgnore(place) || used.get(place) || contract.onlyDescribes(place)
            : skipped == null
                && (sheet.isLossSafe() || (isNamedInIgnore(place) && kept.equals(Set.of(""))));
    if (skipped != null || kept != null) {
      filters.add(
          new RowFilter(
              place, csv.nameOf(place), skipped == null ? Set.of() : skipped, kept, isOpen));
    }
  }

  private Map<Integer, Set<String>> byPlace(Map<String, Set<String>> byName) {
    Map<Integer, Set<String>> lists = new TreeMap<>();
    byName.forEach(
        (name, listed) ->
            lists.computeIfAbsent(csv.find(name), _ -> new HashSet<>()).addAll(listed));
    return lists;
  }

  private void findUnit(BitSet tested) {
    unitPlaces =
        IntStream.range(0, csv.header().size())
            .filter(place -> UNIT_NAMES.contains(ColumnNames.canonical(csv.nameOf(place))))
            .filter(place -> !used.get(place) && !tested.get(place) && !isNamedInIgnore(place))
            .boxed()
            .toList();
    unitPlaces.forEach(used::set);
    if (unitPlaces.isEmpty() && !layout.conversions().isEmpty()) {
      throw new BadFileException(
          sheet.input().name(),
          0,
          "no column of units was found; give columns.unit in the mapping file");
    }
  }

  private int use(String name) {
    int place = csv.find(name);
    if (place >= 0) {
      used.set(place);
    }
    return place;
  }

  private boolean isMappedToAnother(String name) {
    return layout.columns().values().stream().map(ColumnNames::canonical).anyMatch(name::equals);
  }

  private boolean isNamedInIgnore(int place) {
    return layout.ignored().contains(ColumnNames.canonical(csv.nameOf(place)));
  }

  /**
   * The names that a file's header must have.
   *
   * @param optional the columns that it may lack, beside those that have defaults
   */
  static List<String> wanted(List<Column> columns, Layout layout, Set<String> optional) {
    List<String> wanted = new ArrayList<>(layout.columns().values());
    wanted.addAll(layout.skips().keySet());
    wanted.addAll(layout.kept().keySet());
    wanted.addAll(layout.made().keySet());
    wanted.addAll(layout.notWithdrawn().keySet());
    for (Column column : columns) {
      String name = column.name();
      if (column.byDefault() == null
          && !layout.columns().containsKey(name)
          && !layout.defaults().containsKey(name)
          && !optional.contains(name)) {
        wanted.add(name);
      }
    }
    return wanted;
  }
}
