package org.peerlog.supply.feed.csv;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.text.Utf8;

/**
 * The fixed mapping of the CSV that programs send: RFC 4180, with the declared columns in order.
 *
 * <p>Invariant: each line is a row, of just the values that its bytes say. Nothing is trimmed,
 * normalized or passed over, and the first mistake ends the reading, with its line and column.
 */
final class ExactFormat {
  private ExactFormat() {}

  /** Returns whether a blank line is a row, which it can be with no columns, or a lone text. */
  static boolean checkHeader(CsvFile csv, List<String> header, List<Column> columns) {
    List<Column> given =
        columns.stream()
            .filter(column -> column.byDefault() == null || header.contains(column.name()))
            .toList();
    if (!given.stream().map(Column::name).toList().equals(header)) {
      throw csv.invalid(
          0,
          "the header is \"%.200s\"".formatted(String.join(",", header)),
          "the first line must be: "
              + columns.stream().map(Column::name).collect(joining(","))
              + (given.equals(columns) ? "" : ", less any columns that have defaults"));
    }
    return given.isEmpty() || (given.size() == 1 && given.getFirst().type() == Type.TEXT);
  }

  static void checkWidth(CsvFile csv) {
    int width = csv.header().size();
    if (csv.width() != width) {
      throw csv.invalid(
          Math.min(csv.width(), width),
          "the line has %s than %d fields".formatted(csv.width() < width ? "fewer" : "more", width),
          "give exactly %s, and quote any field that has a comma"
              .formatted(String.join(",", csv.header())));
    }
  }

  static Value value(CsvFile csv, int place, Column column) {
    byte[] field = csv.field(place);
    if (column.type() == Type.TEXT) {
      if (!Utf8.isValid(field)) {
        throw Utf8.malformed(csv.span(place));
      }
      return new Text(field);
    }
    String text = new String(field, US_ASCII); // Or the digits of every script would be taken.
    Value value = column.type() == Type.DATE ? Date.parse(text) : Numeric.parse(text);
    if (value == null || (column.type() == Type.INT && !NumberStyle.isWhole(value, text))) {
      throw csv.invalid(
          place,
          "%s is \"%.40s\"".formatted(column.name(), new String(field, UTF_8)),
          "it is declared %s, so write %s".formatted(column.type(), column.type().description()));
    }
    return value;
  }
}
