package org.peerlog.supply.feed.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.UnitNames;
import org.peerlog.supply.feed.text.Utf8;

/** Reads the values of a file's current line as the {@link Layout} says. */
final class RowValues {
  private final CsvFile csv;
  private final Layout layout;
  private final List<Column> columns;
  private final int[] places;
  private final int perPlace;
  private final List<Integer> unitPlaces;

  private @Nullable Value divisorIfRounded;

  /** The base quantity on the line of the product that the current line goes straight into. */
  private BigDecimal productsPer = BigDecimal.ONE;

  /** The last line with a base quantity other than one, or 0. */
  private int lineWithPer;

  /**
   * @param places for each of the relation's columns, its place in the file, or -1
   */
  RowValues(CsvFile csv, Sheet sheet, int[] places, int perPlace, List<Integer> unitPlaces) {
    this.csv = csv;
    this.layout = sheet.layout();
    this.columns = sheet.columns();
    this.places = places;
    this.perPlace = perPlace;
    this.unitPlaces = unitPlaces;
  }

  /** Whether the file has one of the relation's columns. */
  boolean has(int column) {
    return places[column] >= 0;
  }

  /** Of the fields of those columns, which need not be valid. A column may be -1. */
  int hashAsWritten(int... some) {
    int hash = 0;
    for (int column : some) {
      hash = HashCommon.mix(hash) + (column < 0 ? 0 : csv.text(places[column]).hashCode());
    }
    return hash;
  }

  /** What the file calls one of the relation's columns. */
  String nameOf(int column) {
    return places[column] < 0 ? columns.get(column).name() : csv.nameOf(places[column]);
  }

  boolean hasUnits() {
    return !unitPlaces.isEmpty();
  }

  /** The unit of the quantity that {@link #all} gives, or null if the file has no units. */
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

  /** The row's values, with null for each that is absent or blank. */
  @Nullable Value[] all() {
    var row = new @Nullable Value[places.length];
    for (int i = 0; i < row.length; i++) {
      row[i] = places[i] < 0 ? null : value(i, csv.field(places[i]));
    }
    return row;
  }

  enum Likeness {
    NO_ROW,
    /** It has all of a row's texts, but a bad or missing day or number. */
    BAD_ROW,
    /** It has all that a row needs, but only texts, as any line might. */
    TEXTS,
    /** It also has a day or a number where one belongs. */
    ROW
  }

  Likeness likeness() {
    try {
      @Nullable Value[] row = all();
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
    productsPer = BigDecimal.ONE;
    lineWithPer = 0;
    BigDecimal base = per();
    for (int i = 0; i < places.length; i++) {
      if (columns.get(i).name().equals("quantity")
          && !isFor(i, BigDecimal.ONE)
          && (perPlace == places[i] || !isFor(i, base))) {
        throw new BadFieldException(
            ("%s is \"%s\" for the product, so its lines may be for that many; export the bill for"
                 + " one, or name a column of base quantities with columns.per in the mapping file")
                .formatted(nameOf(i), csv.value(places[i])));
      }
    }
    return base;
  }

  private boolean isFor(int quantity, BigDecimal count) {
    String field = csv.value(places[quantity]);
    return field.matches("[^1-9]*") || numberAt(places[quantity]).compareTo(count) == 0;
  }

  void takePerFrom(BigDecimal base) {
    productsPer = base;
  }

  /** A line that is left out, as a product's own may be, can have the base of those below it. */
  void passPer() {
    if (!csv.value(perPlace).matches("[^1-9]*|1([.,]0{1,2})?")) {
      lineWithPer = csv.line();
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

  /** A base quantity that is given once may be meant for all the lines below it, or for its own. */
  private BigDecimal per() {
    boolean isBelowBase = productsPer.compareTo(BigDecimal.ONE) != 0;
    if (csv.value(perPlace).isEmpty()) {
      if (lineWithPer > 0 && !isBelowBase && !layout.defaults().containsKey(Layout.PER)) {
        throw new BadFieldException(
            ("%s is blank, so that of line %d may hold here too; export it on every line, or if a"
                    + " blank means one, say defaults.per = 1 in the mapping file")
                .formatted(csv.nameOf(perPlace), lineWithPer));
      }
      return productsPer;
    }
    BigDecimal per = numberAt(perPlace);
    if (isBelowBase && per.compareTo(productsPer) != 0) {
      throw new BadFieldException(
          "%s is \"%s\", but %s on the product's line; export the bill with one base quantity"
              .formatted(csv.nameOf(perPlace), csv.value(perPlace), productsPer.toPlainString()));
    }
    lineWithPer = per.compareTo(BigDecimal.ONE) == 0 ? lineWithPer : csv.line();
    return per;
  }

  private BigDecimal numberAt(int place) {
    NumberStyle style = csv.numberStyle(place);
    return ((Numeric)
            style.read(csv.nameOf(place), csv.value(place), Type.DECIMAL, csv.separator()))
        .toBigDecimal();
  }
}
