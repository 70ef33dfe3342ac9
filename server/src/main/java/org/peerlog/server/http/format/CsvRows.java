package org.peerlog.server.http.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.text.CsvScanner;
import org.peerlog.supply.feed.text.Utf8;

/**
 * One relation's rows from a CSV stream of any length.
 *
 * <p>Invariant: a row is given out only if it is exactly what RFC 4180 and UTF-8 say that the bytes
 * mean. Readers that guess turn a cut or garbled file into facts that nobody asserted.
 */
public final class CsvRows {
  private final CsvScanner scanner;
  private final List<Declaration.Column> columns;

  /** Which columns the header has left out. Each has a default. */
  private final BitSet absent = new BitSet();

  private boolean isPastHeader;

  /** A blank line is a row only where one can look like that: no columns, or a lone text. */
  private boolean blankIsRow;

  /** Reads nothing yet, and never closes the stream. */
  public CsvRows(InputStream in, List<Declaration.Column> columns) {
    this.scanner = new CsvScanner(in);
    this.columns = columns;
  }

  /**
   * The next row; null at the end.
   *
   * @throws InvalidException with the line on which the bad row starts
   */
  public Value @Nullable [] nextRow() throws IOException {
    if (!isPastHeader) {
      readHeader();
      isPastHeader = true;
      List<Declaration.Column> given = given();
      blankIsRow = given.isEmpty() || (given.size() == 1 && given.getFirst().type() == Type.TEXT);
    }
    while (scanner.nextRow()) {
      if (blankIsRow || !scanner.skipBlankLine()) {
        return readRow();
      }
    }
    return null;
  }

  /** The line on which the last row began. */
  public int line() {
    return scanner.place().line();
  }

  /** Whether the stream ended with no line break. Ask after the last row. */
  public boolean lacksLineEnd() {
    return scanner.endsInput();
  }

  private void readHeader() throws IOException {
    if (!scanner.nextRow()) {
      throw wrongHeader("the file is empty");
    }
    boolean hasMore = !scanner.skipBlankLine();
    String name = null;
    for (int i = 0; i < columns.size(); i++) {
      if (name == null && hasMore) {
        hasMore = scanner.nextField();
        name = fieldAsString();
      }
      Declaration.Column column = columns.get(i);
      if (column.name().equals(name)) {
        name = null;
      } else if (column.byDefault() != null) {
        absent.set(i);
      } else if (name == null) {
        throw wrongHeader("the header lacks " + column.name());
      } else {
        break;
      }
    }
    if (name != null) {
      throw wrongHeader("the header has \"" + JsonInput.brief(name) + '"');
    }
    if (hasMore) {
      throw wrongHeader("the header has too many fields");
    }
  }

  private Value[] readRow() throws IOException {
    Fuel.spend(0, JsonValues.ROW_BYTES + (long) JsonValues.VALUE_BYTES * columns.size());
    var row = new Value[columns.size()];
    boolean hasMore = row.length > absent.cardinality() || !scanner.skipBlankLine();
    for (int i = 0; i < row.length; i++) {
      Declaration.Column column = columns.get(i);
      if (absent.get(i)) {
        row[i] = requireNonNull(column.byDefault());
        continue;
      }
      if (!hasMore) {
        throw wrongWidth("fewer");
      }
      hasMore = scanner.nextField();
      row[i] = column.type() == Type.TEXT ? text() : numberOrDate(column);
    }
    if (hasMore) {
      throw wrongWidth("more");
    }
    if (SizeLimits.textBytes(row, row.length) > SizeLimits.ROW_TEXT_BYTES) {
      throw scanner.invalid(SizeLimits.LONG_ROW, "shorten the row");
    }
    return row;
  }

  private Value numberOrDate(Declaration.Column column) {
    // As ASCII, since parseLong would take the digits of every script.
    String field = new String(scanner.field(), 0, scanner.length(), US_ASCII);
    Value value =
        switch (column.type()) {
          case INT -> integer(field);
          case DATE -> Date.parse(field);
          default -> Numeric.parse(field);
        };
    if (value == null) {
      throw scanner.invalid(
          "%s is \"%s\"".formatted(column.name(), JsonInput.brief(fieldAsString())),
          "it is declared %s, so write %s".formatted(column.type(), column.type().description()));
    }
    return value;
  }

  /**
   * Takes 3.0 for 3, but not 1.23457E+11, which is a long number that a spreadsheet has rounded.
   */
  private static @Nullable Value integer(String field) {
    try {
      return Value.of(Long.parseLong(field));
    } catch (NumberFormatException _) {
      boolean hasExponent = field.indexOf('e') >= 0 || field.indexOf('E') >= 0;
      return !hasExponent && Numeric.parse(field) instanceof Int whole ? whole : null;
    }
  }

  private Value text() {
    Fuel.spend(0, scanner.length());
    byte[] utf8 = Arrays.copyOf(scanner.field(), scanner.length());
    if (!Utf8.isValid(utf8)) {
      throw Utf8.malformed(scanner.place());
    }
    return new Text(utf8);
  }

  private String fieldAsString() {
    return new String(scanner.field(), 0, scanner.length(), UTF_8);
  }

  private InvalidException wrongHeader(String problem) {
    return scanner.invalid(
        problem,
        "the first line must be: "
            + header(columns)
            + (columns.isEmpty() || columns.getLast().byDefault() == null
                ? ""
                : ", less any columns that have defaults"));
  }

  private InvalidException wrongWidth(String comparison) {
    return scanner.invalid(
        "the line has %s than %d fields".formatted(comparison, given().size()),
        "give exactly " + header(given()) + ", and quote any field that has a comma");
  }

  private List<Declaration.Column> given() {
    return IntStream.range(0, columns.size())
        .filter(i -> !absent.get(i))
        .mapToObj(columns::get)
        .toList();
  }

  private static String header(List<Declaration.Column> columns) {
    return columns.stream().map(Declaration.Column::name).collect(Collectors.joining(","));
  }
}
