package org.peerlog.cli.output;

import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import org.jline.utils.WCWidth;
import org.peerlog.client.Values;

/** Rows in aligned columns, with numbers to the right. */
public final class Table {
  private static final String GAP = "  ";

  /** One very long value overflows its own line rather than widening every line. */
  private static final int MAX_WIDTH = 60;

  private final int[] widths;
  private final boolean[] hasText;

  private Table(int columns) {
    widths = new int[columns];
    hasText = new boolean[columns];
  }

  public static void print(PrintWriter out, List<String> header, List<? extends List<?>> rows) {
    var table = new Table(header.size());
    for (int i = 0; i < header.size(); i++) {
      table.widths[i] = width(header.get(i));
    }
    rows.forEach(table::measure);
    out.println(table.line(header));
    out.println(table.line(Arrays.stream(table.widths).mapToObj("-"::repeat).toList()));
    rows.forEach(row -> out.println(table.line(row)));
    out.flush();
  }

  private void measure(List<?> row) {
    for (int i = 0; i < widths.length; i++) {
      widths[i] = Math.max(widths[i], Math.min(MAX_WIDTH, width(shown(row.get(i)))));
      hasText[i] |= !(row.get(i) instanceof Number);
    }
  }

  private String line(List<?> row) {
    var line = new StringBuilder();
    for (int i = 0; i < widths.length; i++) {
      String cell = shown(row.get(i));
      String padding = " ".repeat(Math.max(0, widths[i] - width(cell)));
      line.append(hasText[i] ? cell + padding : padding + cell).append(GAP);
    }
    return line.toString().stripTrailing();
  }

  private static String shown(Object value) {
    return Screen.harmless(Values.format(value));
  }

  private static int width(String text) {
    return text.codePoints().map(c -> Math.max(0, WCWidth.wcwidth(c))).sum();
  }
}
