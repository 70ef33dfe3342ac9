package org.peerlog.feed.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.feed.Identifiers;
import org.peerlog.feed.UnitNames;
import org.peerlog.http.format.Utf8;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.value.Date;
import org.peerlog.value.Numeric;
import org.peerlog.value.Text;
import org.peerlog.value.Type;
import org.peerlog.value.Value;

/** Finds a relation's columns in one file, and reads their values as the {@link Layout} says. */
final class RowReader {
  private final Layout layout;
  private final List<Column> columns;
  private final CsvFile csv;
  private final Validity validity;
  private final UnreadColumns unread;
  private final boolean isStandard;
  private final boolean[] isIdentifier;

  /** For each of the relation's columns, its place in the file, or -1. */
  private final int[] places;

  /** The places of all columns that are read. */
  private final BitSet used = new BitSet();

  private final List<RowFilter> filters = new ArrayList<>();
  private final List<String> ignored = new ArrayList<>();
  private final int namedWidth;
  private final int leastWidth;
  private int levelPlace = -1;
  private int perPlace = -1;
  private int unitPlace = -1;

  RowReader(CsvFile csv, Sheet sheet, Date today) {
    String relation = sheet.relation();
    this.layout = sheet.layout();
    this.columns = sheet.columns();
    this.isStandard = StandardRules.RELATIONS.contains(relation);
    this.csv = csv;
    this.validity = new Validity(csv, layout, today);
    this.unread = new UnreadColumns(csv, sheet);
    this.places = new int[columns.size()];
    this.isIdentifier = new boolean[columns.size()];
    for (int i = 0; i < places.length; i++) {
      String name = columns.get(i).name();
      boolean isTaken = !layout.columns().containsKey(name) && isMappedToAnother(name);
      places[i] = isTaken ? -1 : use(layout.columns().getOrDefault(name, name));
      isIdentifier[i] = Identifiers.isIdentifier(relation, name);
    }
    findRoles();
    this.leastWidth = used.length();
    if (unitPlace < 0 && Sheet.dropsUnits(relation, columns)) {
      findUnit(sheet.input());
    }
    int named = 0;
    for (int place = 0; place < csv.header().size(); place++) {
      String name = csv.header().get(place);
      named = name.isEmpty() ? named : place + 1;
      if (!used.get(place) && !name.isEmpty() && !isDisowned(name) && place != unitPlace) {
        ignored.add(name);
        if (isStandard) {
          validity.suspect(place);
          unread.add(place);
        }
      }
    }
    this.namedWidth = named;
  }

  /** The file's columns that are not read, and that the mapping file does not mention. */
  List<String> ignored() {
    return ignored;
  }

  boolean next() throws IOException {
    while (csv.next()) {
      if (!isStandard || !startsLikeHeader() || !csv.repeatsHeader()) {
        return true;
      }
    }
    return false;
  }

  int line() {
    return csv.line();
  }

  /** What the file calls one of the relation's columns. */
  private String nameOf(int column) {
    return places[column] < 0 ? columns.get(column).name() : csv.header().get(places[column]);
  }

  /** The field that gives the row's depth in an indented bill. */
  String level() {
    return csv.text(levelPlace);
  }

  boolean hasUnits() {
    return unitPlace >= 0;
  }

  /** The unit of the quantity that {@link #values} gives, or null if the file has no units. */
  @Nullable String unit() {
    if (unitPlace < 0) {
      return null;
    }
    return conversion() instanceof Conversion conversion ? conversion.unit() : givenUnit();
  }

  private String givenUnit() {
    String field = csv.text(unitPlace);
    return layout.blanks().contains(field) ? "" : field;
  }

  private @Nullable Conversion conversion() {
    return layout.conversions().isEmpty()
        ? null
        : layout.conversions().get(UnitNames.canonical(givenUnit()));
  }

  /** Whether the mapping file leaves this row out, by a value or by its dates. */
  boolean isLeftOut() {
    if (isStandard && used.cardinality() < namedWidth && csv.swallowsRows()) {
      throw new BadFieldException(
          "a quote on this line is closed on a later one, so the rows between them would be lost;"
              + " double the quote and put its field in quotes, or take the line breaks out of it");
    }
    for (RowFilter filter : filters) {
      if (filter.leavesOut(csv)) {
        if (filter.keeps || filter.place >= csv.width() || csv.width() > namedWidth) {
          checkWidth(); // Or a line that was cut short or shifted would go without a word.
        }
        return true;
      }
    }
    checkWidth();
    if (!validity.holds()) {
      return true;
    }
    unread.check();
    return false;
  }

  /** The row's values, with null for each that is absent or blank. */
  @Nullable Value[] values() {
    var row = new @Nullable Value[places.length];
    for (int i = 0; i < row.length; i++) {
      row[i] = places[i] < 0 ? null : value(i, csv.field(places[i]));
    }
    return row;
  }

  /** Whether the line has a day or a number where one belongs, and all else that a row needs. */
  boolean readsAsRow() {
    if (layout.isIndented()) {
      return false; // Its levels show whether it was sorted.
    }
    try {
      @Nullable Value[] row = values();
      boolean hasDayOrNumber = false;
      for (int i = 0; i < row.length; i++) {
        boolean mayBeBlank = places[i] < 0 || columns.get(i).name().equals("supplier");
        if (row[i] == null && !mayBeBlank && fallback(i).equals(CrossReference.BLANK)) {
          return false;
        }
        hasDayOrNumber |= row[i] != null && columns.get(i).type() != Type.TEXT;
      }
      return hasDayOrNumber && isStandard;
    } catch (BadFieldException _) {
      return false;
    }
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
    if (layout.blanks().contains(text.strip())) {
      return null;
    }
    text = isText && !layout.trims() ? text : text.strip();
    return text.isEmpty() ? null : parse(i, text);
  }

  private Value parse(int i, String text) {
    Type type = columns.get(i).type();
    return switch (type) {
      // An accent may be part of its letter or follow it, and both are the same name.
      case TEXT ->
          Value.of(isIdentifier[i] ? Normalizer.normalize(text, Normalizer.Form.NFC) : text);
      case DATE -> layout.dates().read(nameOf(i), text);
      case INT, DECIMAL -> {
        Value number = layout.numbers().read(nameOf(i), text, type, csv.separator());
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
    String field = perPlace < 0 ? "" : csv.text(perPlace);
    if (field.isEmpty() || layout.blanks().contains(field)) {
      return quantity;
    }
    String column = csv.header().get(perPlace);
    BigDecimal per =
        ((Numeric) layout.numbers().read(column, field, Type.DECIMAL, csv.separator()))
            .toBigDecimal();
    if (per.signum() > 0
        && Numeric.exactly(
                ((Numeric) quantity)
                    .toBigDecimal()
                    .divide(per, Numeric.MAX_PLACES, RoundingMode.HALF_EVEN))
            instanceof Numeric each) {
      return each;
    }
    throw new BadFieldException(
        "%s is \"%s\", by which no quantity can be divided".formatted(column, field));
  }

  /** A separator inside a field that has no quotes moves all later fields to the wrong column. */
  private void checkWidth() {
    int width = csv.width();
    if (width == namedWidth || layout.isRagged()) {
      return;
    }
    boolean hasStrayField = width > csv.header().size() && used.cardinality() < namedWidth;
    for (int place = namedWidth; place < width; place++) {
      hasStrayField |= !CsvFile.isBlank(csv.field(place));
    }
    if (hasStrayField) {
      throw new BadFieldException(
          "the line has more than %d fields; put quotes around any field that has a \"%s\" in it"
              .formatted(namedWidth, csv.separator()));
    }
    if (width < leastWidth) {
      throw new BadFieldException(
          "the line ends before %s; fill it in, or if the file was cut short, export it again"
              .formatted(csv.header().get(used.nextSetBit(width))));
    }
  }

  /** A cheap test that most rows fail. */
  private boolean startsLikeHeader() {
    byte[] last = csv.field(csv.header().size() - 1);
    String name = csv.header().getLast();
    return name.isEmpty()
        || (last.length >= name.length() && (last[0] < 0 || last[0] == name.charAt(0)));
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
          unitPlace = use(name);
        } else {
          validity.add(use(name), role);
        }
      }
    }
    layout
        .skips()
        .forEach(
            (name, values) ->
                filters.add(
                    new RowFilter(
                        use(name), values, false, layout.kept().getOrDefault(name, Set.of()))));
    layout
        .kept()
        .forEach((name, values) -> filters.add(new RowFilter(use(name), values, true, Set.of())));
  }

  /** Only a mapping file that ignores the column by its name turns the comparison off. */
  private void findUnit(Input file) {
    List<String> names = new ArrayList<>(csv.header());
    names.replaceAll(name -> layout.ignored().contains(CsvFile.canonical(name)) ? "" : name);
    used.stream().forEach(place -> names.set(place, ""));
    unitPlace = UnitNames.find(names);
    if (unitPlace < 0 && !layout.conversions().isEmpty()) {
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
    return layout.columns().values().stream().map(CsvFile::canonical).anyMatch(name::equals);
  }

  private boolean isDisowned(String name) {
    return layout.ignored().contains("*") || layout.ignored().contains(CsvFile.canonical(name));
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
