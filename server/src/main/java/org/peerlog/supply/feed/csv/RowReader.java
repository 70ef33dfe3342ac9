package org.peerlog.supply.feed.csv;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.ColumnNames;
import org.peerlog.supply.feed.UnitNames;
import org.peerlog.supply.feed.csv.RowValues.Likeness;

/**
 * Finds a relation's columns in one file, and decides which of its lines are rows.
 *
 * <p>Invariant: each line gives a row, is refused, or is among the {@link LeftOutLines}.
 */
final class RowReader {
  private final String relation;
  private final Layout layout;
  private final List<Column> columns;
  private final CsvFile csv;
  private final Validity validity;
  private final UnreadColumns unread;
  private final LineShape shape;
  private final RowValues values;
  private final StrayQuotes quotes;
  private final RowCount count;
  private final boolean isLossSafe;
  private final boolean isStandard;

  /** For each of the relation's columns, its place in the file, or -1. */
  private final int[] places;

  /** The places of all columns that are read. */
  private final BitSet used = new BitSet();

  /** Those that are not, and that the mapping file does not mention. */
  private final BitSet ignored = new BitSet();

  /** Those of the ignored that have no name, and have had no value so far. */
  private final BitSet empty = new BitSet();

  private final List<RowFilter> filters = new ArrayList<>();
  private final LeftOutLines leftOut = new LeftOutLines();

  private @Nullable Date comingStart;
  private int levelPlace = -1;
  private int perPlace = -1;
  private List<Integer> unitPlaces = List.of();

  RowReader(CsvFile csv, Sheet sheet, CrossReference tables, Date today) {
    this.relation = sheet.relation();
    this.layout = sheet.layout();
    this.columns = sheet.columns();
    this.isStandard = StandardRules.RELATIONS.contains(relation);
    this.isLossSafe = sheet.isLossSafe();
    this.csv = csv;
    this.count = new RowCount(csv, sheet);
    this.validity = new Validity(csv, sheet, today);
    this.unread = new UnreadColumns(csv, sheet);
    this.places = new int[columns.size()];
    for (int i = 0; i < places.length; i++) {
      String name = columns.get(i).name();
      boolean isTaken = !layout.columns().containsKey(name) && isMappedToAnother(name);
      boolean isByLevels =
          layout.isIndented() && name.equals("assembly") && layout.ignored().contains(name);
      places[i] = isTaken || isByLevels ? -1 : use(layout.columns().getOrDefault(name, name));
    }
    findRoles();
    BitSet tested = findFilters();
    if (unitPlaces.isEmpty() && Sheet.dropsUnits(relation, columns)) {
      findUnit(sheet.input());
    }
    for (int place = 0, width = csv.namedWidth(); place < width; place++) {
      if (!used.get(place) && !isDisowned(csv.nameOf(place))) {
        ignored.set(place);
        empty.set(place, csv.header().get(place).isEmpty());
        tested.set(place, isStandard && watch(place, tables));
      }
    }
    boolean isTested = !tested.isEmpty();
    tested.or(used);
    this.shape = new LineShape(csv, layout, tested, isTested);
    this.values = new RowValues(csv, sheet, places, perPlace, unitPlaces);
    this.quotes = new StrayQuotes(csv, sheet, used, values, shape, this::isSkipped);
  }

  /** Returns whether the column's name suggests that it matters. */
  private boolean watch(int place, CrossReference tables) {
    for (int i = 0; i < places.length; i++) {
      String name = columns.get(i).name();
      if (places[i] < 0 && layout.defaults().containsKey(name)) {
        unread.watchFor(
            name, place, name.equals("supplier") ? tables::namesAnotherMember : _ -> false);
      }
    }
    return validity.suspect(place) || unread.watch(place, false);
  }

  /** The file's columns that are not read, and that the mapping file does not mention. */
  List<String> ignored() {
    return ignored.stream().filter(place -> !empty.get(place)).mapToObj(csv::nameOf).toList();
  }

  RowValues values() {
    return values;
  }

  LeftOutLines leftOut() {
    return leftOut;
  }

  /** Goes past the header. A line above it that may be a row was sorted there, and is refused. */
  void skipTitle(String file) throws IOException {
    int keyPlace = IntStream.of(places).filter(place -> place >= 0).findFirst().orElse(0);
    while (csv.nextAboveHeader()) {
      quotes.checkTitle(keyPlace);
      Likeness likeness = layout.isIndented() ? Likeness.NO_ROW : values.likeness();
      if (!isSkipped() && !isTitle(likeness, keyPlace)) {
        throw new BadFileException(
            file,
            csv.line(),
            ("this looks like a row, but the header is below it; put the header first. If it is a"
                    + " title, %s, or say skip { \"%s\" = \"%s\" } in the mapping file")
                .formatted(
                    likeness == Likeness.ROW ? "delete it" : "add an empty line below it",
                    csv.nameOf(keyPlace),
                    csv.text(keyPlace)));
      }
      leftOut.add(csv.line(), "the title \"%.40s\"".formatted(csv.text(0)));
    }
    quotes.checkHeader();
  }

  private boolean isTitle(Likeness likeness, int keyPlace) throws IOException {
    boolean isSparse = !csv.isAsFullAsHeader();
    if (likeness == Likeness.NO_ROW && isSparse) {
      return true;
    }
    Title title = csv.asTitle(keyPlace);
    return switch (likeness) {
      case NO_ROW -> title.isSetOff();
      case BAD_ROW -> title.isSetOff() || (isSparse && !title.resemblesTheRows());
      case TEXTS -> title.isSetOff() || (isSparse && title.isEvident(relation, isLossSafe));
      case ROW -> false;
    };
  }

  private boolean isSkipped() {
    return filters.stream().anyMatch(filter -> filter.skips(csv.value(filter.place)));
  }

  boolean next() throws IOException {
    while (csv.next()) {
      if (!csv.repeatsHeader(() -> values.likeness() == Likeness.ROW)
          || (!isStandard && values.likeness().compareTo(Likeness.TEXTS) >= 0)) {
        if (!count.takesAsRow()) {
          continue;
        }
        for (int place = empty.nextSetBit(0);
            place >= 0 && place < csv.width();
            place = empty.nextSetBit(place + 1)) {
          empty.set(place, CsvFile.isBlank(csv.field(place)));
        }
        return true;
      }
      leftOut.add(csv.line(), "the header again");
      count.passHeader();
    }
    count.end();
    unread.checkMarks();
    return false;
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

  /** See {@link Validity#endWithItsLine}. */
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

  int line() {
    return csv.line();
  }

  /** The field that gives the row's depth in an indented bill. */
  String level() {
    return csv.text(levelPlace);
  }

  void refuseSwallowedRows() {
    quotes.checkRow();
  }

  /** Whether the mapping file leaves this row out, by a value or by its dates. */
  boolean isLeftOut() {
    comingStart = null;
    refuseSwallowedRows();
    Fuel.spend(filters.size() + unitPlaces.size(), 0);
    for (RowFilter filter : filters) {
      String field = csv.value(filter.place);
      if (filter.leavesOut(field)) {
        if (!filter.skips(field) || filter.place >= csv.width() || csv.width() > csv.namedWidth()) {
          shape.check(); // Or a line that was cut short or shifted would go without a word.
        }
        leftOut.add(
            line(),
            csv.nameOf(filter.place)
                + " is \""
                + field.substring(0, Math.min(40, field.length()))
                + '"');
        return true;
      }
    }
    shape.check();
    if (validity.whyInvalid() instanceof String reason) {
      leftOut.add(line(), reason);
      comingStart = validity.comingStart();
      return true;
    }
    for (RowFilter filter : filters) {
      if (filter.doubt(csv.value(filter.place)) instanceof BadFieldException doubt) {
        throw doubt;
      }
    }
    unread.check();
    return false;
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

  /**
   * Returns their places. A column stays watched for the values that {@code skip} does not list.
   */
  private BitSet findFilters() {
    var found = new BitSet();
    Set<String> names = new TreeSet<>(layout.skips().keySet());
    names.addAll(layout.kept().keySet());
    for (String name : names) {
      int place = csv.find(name);
      var filter =
          new RowFilter(
              place,
              csv.nameOf(place),
              layout.skips().getOrDefault(name, Set.of()),
              layout.kept().get(name));
      filters.add(filter);
      found.set(place);
      if (!filter.listsAllThatItTakes()
          && !used.get(place)
          && !layout.ignored().contains(ColumnNames.canonical(name))) {
        var _ = unread.watch(place, true);
      }
    }
    used.or(found);
    return found;
  }

  /** Only a mapping file that ignores the column by its name turns the comparison off. */
  private void findUnit(Input file) {
    List<String> names = new ArrayList<>(csv.header());
    names.replaceAll(name -> layout.ignored().contains(ColumnNames.canonical(name)) ? "" : name);
    used.stream().forEach(place -> names.set(place, ""));
    unitPlaces = UnitNames.candidates(names);
    unitPlaces.forEach(used::set);
    if (unitPlaces.isEmpty() && !layout.conversions().isEmpty()) {
      throw new BadFileException(
          file.name(), 0, "no column of units was found; give columns.unit in the mapping file");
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

  private boolean isDisowned(String name) {
    return layout.ignored().contains("*") || layout.ignored().contains(ColumnNames.canonical(name));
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
