package org.peerlog.feed.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.feed.ColumnNames;
import org.peerlog.feed.Identifiers;
import org.peerlog.feed.UnitNames;
import org.peerlog.http.format.Utf8;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.memory.Fuel;
import org.peerlog.value.Date;
import org.peerlog.value.Numeric;
import org.peerlog.value.Text;
import org.peerlog.value.Type;
import org.peerlog.value.Value;

/**
 * Finds a relation's columns in one file, and reads their values as the {@link Layout} says.
 *
 * <p>Invariant: each line gives a row, is refused, or is among the {@link LeftOutLines}.
 */
final class RowReader {
  private static final String SWALLOWED_ROWS =
      "a quote on this line is closed on a later one, so the rows between them would be lost;"
          + " double the quote and put its field in quotes, or take the line breaks out of it";

  /** The lists in which a row too few passes nothing. */
  private static final Set<String> SAFE_TO_LOSE = Set.of("part", "raw", "outside", "standard");

  private static final Predicate<String> LIKE_A_NUMBER =
      Pattern.compile("[^\\s\\p{Ll}]+|(?=.*\\d)\\S+").asMatchPredicate();

  private final String relation;
  private final Layout layout;
  private final List<Column> columns;
  private final CsvFile csv;
  private final Validity validity;
  private final UnreadColumns unread;
  private final LineShape shape;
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
  private @Nullable Value divisorIfRounded;
  private int levelPlace = -1;
  private int perPlace = -1;
  private List<Integer> unitPlaces = List.of();

  /** What a blank {@code per} stands for. */
  private BigDecimal usualPer = BigDecimal.ONE;

  RowReader(CsvFile csv, Sheet sheet, CrossReference tables, Date today) {
    this.relation = sheet.relation();
    this.layout = sheet.layout();
    this.columns = sheet.columns();
    this.isStandard = StandardRules.RELATIONS.contains(relation);
    this.csv = csv;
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

  LeftOutLines leftOut() {
    return leftOut;
  }

  /** Goes past the header. A line above it that may be a row was sorted there, and is refused. */
  void skipTitle(String file) throws IOException {
    int keyPlace = IntStream.of(places).filter(place -> place >= 0).findFirst().orElse(0);
    while (csv.nextAboveHeader()) {
      Likeness likeness = layout.isIndented() ? Likeness.NO_ROW : likeness();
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
    if (csv.hasInnerLine(
        used::get, () -> isSwallowedRow(csv.namedWidth()), () -> false, _ -> false)) {
      throw new BadFileException(file, csv.line(), SWALLOWED_ROWS);
    }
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
      case TEXTS ->
          title.isSetOff()
              || (isSparse && title.isEvident(relation, SAFE_TO_LOSE.contains(relation)));
      case ROW -> false;
    };
  }

  private boolean isSkipped() {
    return filters.stream().anyMatch(filter -> filter.skips(csv.value(filter.place)));
  }

  boolean next() throws IOException {
    while (csv.next()) {
      if (!csv.repeatsHeader(() -> likeness() == Likeness.ROW)
          || (!isStandard && likeness().compareTo(Likeness.TEXTS) >= 0)) {
        for (int place = empty.nextSetBit(0);
            place >= 0 && place < csv.width();
            place = empty.nextSetBit(place + 1)) {
          empty.set(place, CsvFile.isBlank(csv.field(place)));
        }
        return true;
      }
      leftOut.add(csv.line(), "the header again");
    }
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
    return csv.lacksLineEnd();
  }

  int line() {
    return csv.line();
  }

  /** Whether the file has one of the relation's columns. */
  boolean has(int column) {
    return places[column] >= 0;
  }

  /** What the file calls one of the relation's columns. */
  String nameOf(int column) {
    return places[column] < 0 ? columns.get(column).name() : csv.nameOf(places[column]);
  }

  /** The field that gives the row's depth in an indented bill. */
  String level() {
    return csv.text(levelPlace);
  }

  boolean hasUnits() {
    return !unitPlaces.isEmpty();
  }

  /** The unit of the quantity that {@link #values} gives, or null if the file has no units. */
  @Nullable String unit() {
    if (!hasUnits()) {
      return null;
    }
    return conversion() instanceof Conversion conversion ? conversion.unit() : givenUnit();
  }

  private String givenUnit() {
    int first = unitPlaces.getFirst();
    String unit = csv.value(first);
    for (int other : unitPlaces.subList(1, unitPlaces.size())) {
      if (!UnitNames.canonical(csv.value(other)).equals(UnitNames.canonical(unit))) {
        throw new BadFieldException(
            "%s is \"%s\", but %s is \"%s\"; name the quantity's unit with columns.unit in the mapping file"
                .formatted(csv.nameOf(first), unit, csv.nameOf(other), csv.value(other)));
      }
    }
    return unit;
  }

  private @Nullable Conversion conversion() {
    return layout.conversions().isEmpty()
        ? null
        : layout.conversions().get(UnitNames.canonical(givenUnit()));
  }

  void refuseSwallowedRows() {
    int fullWidth = Math.min(csv.width(), csv.namedWidth());
    int keyPlace = columns.size() == 1 && has(0) ? places[0] : 0;
    byte[] key = csv.field(keyPlace);
    byte[] first = csv.field(0);
    if (csv.hasInnerLine(
        place -> !isStandard && used.get(place),
        () -> isSwallowedRow(fullWidth),
        () -> layout.isRagged() || isSkipped(),
        line ->
            isLikeItsRow(line, 0, new String(first, UTF_8))
                || isLikeItsRow(line, keyPlace, new String(key, UTF_8)))) {
      throw new BadFieldException(SWALLOWED_ROWS);
    }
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

  /** Where a lost row could pass an audit: whether an inner line has a part's number too. */
  private boolean isLikeItsRow(String line, int keyPlace, String rowsKey) {
    if (!isStandard
        || SAFE_TO_LOSE.contains(relation)
        || !used.get(keyPlace)
        || likeness().compareTo(Likeness.TEXTS) < 0) {
      return false;
    }
    String key = csv.text(keyPlace);
    if (keyPlace == 0 && LIKE_A_NUMBER.test(rowsKey) && LIKE_A_NUMBER.test(key)) {
      return true;
    }
    // A list of names has no day or quantity to tell a row by. Prose may show one of these signs.
    boolean isSpeltAlike =
        LIKE_A_NUMBER.test(key.replace(" ", "")) || !LIKE_A_NUMBER.test(rowsKey.replace(" ", ""));
    boolean isUnspaced = !line.startsWith(" ", line.indexOf(csv.separator()) + 1);
    boolean endsInInches = Character.isDigit(line.charAt(line.length() - 1));
    return columns.size() == 1
        && Stream.of(isSpeltAlike, isUnspaced, endsInInches).filter(sign -> sign).count() > 1;
  }

  private boolean isSwallowedRow(int fullWidth) {
    Likeness likeness = likeness();
    return likeness == Likeness.ROW || (likeness == Likeness.TEXTS && csv.width() >= fullWidth);
  }

  /** The row's values, with null for each that is absent or blank. */
  @Nullable Value[] values() {
    var row = new @Nullable Value[places.length];
    for (int i = 0; i < row.length; i++) {
      row[i] = places[i] < 0 ? null : value(i, csv.field(places[i]));
    }
    return row;
  }

  private enum Likeness {
    NO_ROW,
    /** It has all of a row's texts, but a bad or missing day or number. */
    BAD_ROW,
    /** It has all that a row needs, but only texts, as any line might. */
    TEXTS,
    /** It also has a day or a number where one belongs. */
    ROW
  }

  private Likeness likeness() {
    try {
      @Nullable Value[] row = values();
      boolean hasDayOrNumber = false;
      for (int i = 0; i < row.length; i++) {
        boolean isKey = i == 0 || columns.get(i).name().equals("part");
        if (row[i] == null && places[i] >= 0 && fallback(i).equals(CrossReference.BLANK) && isKey) {
          return Likeness.NO_ROW;
        }
        hasDayOrNumber |= row[i] != null && columns.get(i).type() != Type.TEXT;
      }
      return hasDayOrNumber ? Likeness.ROW : Likeness.TEXTS;
    } catch (BadFieldException _) {
      boolean lacksText =
          IntStream.range(0, places.length)
              .anyMatch(
                  i ->
                      has(i)
                          && columns.get(i).type() == Type.TEXT
                          && csv.value(places[i]).isEmpty());
      return lacksText ? Likeness.NO_ROW : Likeness.BAD_ROW;
    }
  }

  /**
   * How many of a product its lines are for, as its own line in an indented bill says.
   *
   * @throws BadFieldException if only its quantity says so, which may as well be an order's
   */
  BigDecimal baseQuantity() {
    usualPer = BigDecimal.ONE;
    for (int i = 0; i < places.length; i++) {
      if (columns.get(i).name().equals("quantity")
          && (perPlace < 0 || perPlace == places[i])
          && !isForOne(i)) {
        throw new BadFieldException(
            ("%s is \"%s\" for the product, so its lines may be for that many; export the bill for"
                 + " one, or name a column of base quantities with columns.per in the mapping file")
                .formatted(nameOf(i), csv.value(places[i])));
      }
    }
    return per();
  }

  private boolean isForOne(int quantity) {
    String field = csv.value(places[quantity]);
    return field.matches("[^1-9]*")
        || csv.numberStyle(places[quantity])
            .read(nameOf(quantity), field, Type.DECIMAL, csv.separator())
            .equals(Value.of(1));
  }

  void takeBlankPerFor(BigDecimal base) {
    usualPer = base;
  }

  /** One value of the row, or its {@link #fallback}. */
  Value valueOf(int column) {
    return value(column, csv.field(places[column])) instanceof Value value
        ? value
        : fallback(column);
  }

  /** What stands for a column that is absent or blank. */
  Value fallback(int i) {
    Column column = columns.get(i);
    if (layout.defaults().get(column.name()) instanceof String text) {
      return parse(i, text);
    }
    if (column.type() == Type.TEXT && (places[i] >= 0 || column.byDefault() == null)) {
      return Value.of("");
    }
    if (column.byDefault() == null) {
      throw new BadFieldException(
          "%s is blank; fill it in, or give defaults.%s in the mapping file"
              .formatted(nameOf(i), column.name()));
    }
    Value byDefault = requireNonNull(column.byDefault());
    return column.name().equals("quantity") && byDefault instanceof Numeric
        ? converted(byDefault)
        : byDefault;
  }

  private @Nullable Value value(int i, byte[] field) {
    boolean isAscii = Utf8.isAscii(field);
    if (!isAscii && !Utf8.isValid(field)) {
      throw BadFieldException.notUtf8(nameOf(i));
    }
    boolean isText = columns.get(i).type() == Type.TEXT;
    if (isText && isAscii && !layout.trims() && layout.blanks().isEmpty()) {
      return field.length == 0 ? null : new Text(field);
    }
    String text = new String(field, UTF_8);
    if (layout.blanks().contains(Identifiers.normalized(text.strip()))) {
      return null;
    }
    text = isText && !layout.trims() ? text : text.strip();
    return text.isEmpty() ? null : parse(i, text);
  }

  private Value parse(int i, String text) {
    Type type = columns.get(i).type();
    return switch (type) {
      case TEXT -> Value.of(Identifiers.normalized(text));
      case DATE -> layout.dates().read(nameOf(i), text);
      case INT, DECIMAL -> {
        Value number = csv.numberStyle(places[i]).read(nameOf(i), text, type, csv.separator());
        yield columns.get(i).name().equals("quantity") ? forOne(converted(number)) : number;
      }
    };
  }

  private Value converted(Value quantity) {
    if (!(conversion() instanceof Conversion conversion)) {
      return quantity;
    }
    BigDecimal exact = ((Numeric) quantity).toBigDecimal().multiply(conversion.factor());
    if (Numeric.exactly(exact.setScale(Numeric.MAX_PLACES, RoundingMode.HALF_EVEN))
        instanceof Numeric number) {
      return number;
    }
    throw new BadFieldException("the quantity is too large in " + conversion.unit());
  }

  /** Divides a quantity by the number of assemblies that it is for, as {@code ratio} does. */
  private Value forOne(Value quantity) {
    if (perPlace < 0) {
      return quantity;
    }
    BigDecimal per = per();
    if (per.signum() > 0
        && Numeric.exactly(
                ((Numeric) quantity)
                    .toBigDecimal()
                    .divide(per, Numeric.MAX_PLACES, RoundingMode.HALF_EVEN))
            instanceof Numeric each) {
      boolean isExact = quantity.equals(Numeric.exactly(each.toBigDecimal().multiply(per)));
      divisorIfRounded = isExact ? null : Numeric.exactly(per);
      return each;
    }
    throw new BadFieldException(
        "%s is \"%s\", by which no quantity can be divided"
            .formatted(csv.nameOf(perPlace), per.toPlainString()));
  }

  /** What the last quantity was divided by, unless the result is exact. */
  @Nullable Value divisorIfRounded() {
    return divisorIfRounded;
  }

  private BigDecimal per() {
    String field = csv.value(perPlace);
    return field.isEmpty()
        ? usualPer
        : ((Numeric)
                csv.numberStyle(perPlace)
                    .read(csv.nameOf(perPlace), field, Type.DECIMAL, csv.separator()))
            .toBigDecimal();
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
    if (!hasUnits() && !layout.conversions().isEmpty()) {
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
