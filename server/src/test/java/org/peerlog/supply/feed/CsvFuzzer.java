package org.peerlog.supply.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.Invariants;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.text.Utf8;

/** Any bytes are read or refused; and what is read is what a plain reading of RFC 4180 finds. */
public final class CsvFuzzer {
  private static final List<Declaration.Column> COLUMNS =
      List.of(
          new Declaration.Column("a", Type.TEXT),
          new Declaration.Column("n", Type.INT),
          new Declaration.Column("b", Type.TEXT));

  private static final String FIELD = "(\"(?:[^\"]|\"\")*+\"|[^\",\r\n]*+)";
  private static final Pattern ROW =
      Pattern.compile("\\G[\r\n]*+" + FIELD + "," + FIELD + "," + FIELD + "(?:[\r\n]++|\\z)");

  private CsvFuzzer() {}

  public static void fuzzerTestOneInput(byte[] rest) throws IOException {
    var file = new ByteArrayOutputStream();
    file.writeBytes("a,n,b\n".getBytes(UTF_8));
    file.writeBytes(rest);
    List<List<Value>> rows;
    try {
      rows = ExactFormatTest.read(file.toByteArray(), COLUMNS);
    } catch (InvalidException refused) {
      return;
    }
    String text = Utf8.decode(rest);
    var expected = new ArrayList<List<Value>>();
    int end = 0;
    for (var row = ROW.matcher(text); row.find(); end = row.end()) {
      expected.add(
          List.of(
              Value.of(unquote(row.group(1))),
              Value.of(Long.parseLong(unquote(row.group(2)))),
              Value.of(unquote(row.group(3)))));
    }
    Invariants.check(text.substring(end).matches("[\r\n]*"), "accepted what is not CSV");
    Invariants.check(rows.equals(expected), "read %s, not %s", rows, expected);
  }

  private static String unquote(String field) {
    return field.startsWith("\"")
        ? field.substring(1, field.length() - 1).replace("\"\"", "\"")
        : field;
  }
}
