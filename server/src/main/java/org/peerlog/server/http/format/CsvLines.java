package org.peerlog.server.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.regex.Pattern;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** The lines of an answer as CSV for a spreadsheet (RFC 4180), as the console exports them. */
public final class CsvLines {
  /** Without it, Excel does not take the file for UTF-8. */
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private static final Pattern FORMULA = Pattern.compile("[\\t\\r\\n]|(?U)\\s*+[-=+@＝＋－＠]");

  /** Where the separator is not the comma, a cell begins here, and quotes around it do not help. */
  private static final Pattern INNER_CELL =
      Pattern.compile("(?U)([;\\t\\r\\n][\\s\"]*+)([-=+@＝＋－＠])?");

  private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",;\\t\\r\\n]");

  private static final byte[] EMPTY_TEXT = {'"', '"'};

  private CsvLines() {}

  public static byte[] header(List<String> columns) {
    return (BYTE_ORDER_MARK + String.join(",", columns) + "\r\n").getBytes(UTF_8);
  }

  public static byte[] row(Row row) {
    var line = new ByteWriter(row.length() + 32);
    for (ByteReader in = row.reader(); in.remaining() > 0; ) {
      if (in.position() > row.from()) {
        line.putByte(',');
      }
      Value value = in.getValue();
      if (value instanceof Date date) {
        date.writeTo(line);
      } else {
        byte[] field = value instanceof Text text ? field(text) : value.toString().getBytes(UTF_8);
        line.putRaw(field, 0, field.length);
      }
    }
    return line.putByte('\r').putByte('\n').toArray();
  }

  /** Nearly every text begins with a letter or a digit, and needs neither quotes nor decoding. */
  private static byte[] field(Text text) {
    byte[] utf8 = text.utf8();
    if (utf8.length == 0) {
      return EMPTY_TEXT;
    }
    boolean isPlain = Character.isLetterOrDigit(utf8[0]);
    for (byte each : utf8) {
      isPlain &= each >= ' ' && each != '"' && each != ',' && each != ';';
    }
    return isPlain ? utf8 : field(text.toString()).getBytes(UTF_8);
  }

  /**
   * The text is another company's, so all in it that a spreadsheet could run gets an apostrophe.
   * The console's {@code csv.js} has the same rule.
   */
  public static String withoutFormulas(String text) {
    String inner =
        INNER_CELL.matcher(text).replaceAll(cell -> cell.group(2) == null ? "$1" : "$1'$2");
    return FORMULA.matcher(inner).lookingAt() ? "'" + inner : inner;
  }

  private static String field(String text) {
    String harmless = withoutFormulas(text);
    return NEEDS_QUOTES.matcher(harmless).find()
        ? '"' + harmless.replace("\"", "\"\"") + '"'
        : harmless;
  }
}
