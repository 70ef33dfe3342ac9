package org.peerlog.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.peerlog.value.Row;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/** The lines of an answer as CSV for a spreadsheet (RFC 4180), as the console exports them. */
public final class CsvLines {
  /** Without it, Excel does not take the file for UTF-8. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final Pattern FORMULA = Pattern.compile("[\\t\\r\\n]|(?U)\\s*+[-=+@＝＋－＠]");
  private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",;\\t\\r\\n]");

  private CsvLines() {}

  public static byte[] header(List<String> columns) {
    return (BYTE_ORDER_MARK + String.join(",", columns) + "\r\n").getBytes(UTF_8);
  }

  public static byte[] row(Row row) {
    var line = new StringJoiner(",", "", "\r\n");
    for (Value value : row.values()) {
      line.add(value instanceof Text ? field(value.toString()) : value.toString());
    }
    return line.toString().getBytes(UTF_8);
  }

  /** The text is another company's, so if a spreadsheet would run it, it gets an apostrophe. */
  private static String field(String text) {
    String harmless = FORMULA.matcher(text).lookingAt() ? "'" + text : text;
    return harmless.isEmpty() || NEEDS_QUOTES.matcher(harmless).find()
        ? '"' + harmless.replace("\"", "\"\"") + '"'
        : harmless;
  }
}
