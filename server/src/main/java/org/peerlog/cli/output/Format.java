package org.peerlog.cli.output;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.json.JsonMapper;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import org.peerlog.client.Values;
import org.peerlog.client.Verdict;
import org.peerlog.server.http.format.CsvLines;
import org.peerlog.supply.form.Findings;

/** How an answer is printed. */
public enum Format {
  TABLE,
  CSV,
  JSON;

  /**
   * Unquoted, a row of one empty text would be a blank line, which readers skip. And some
   * spreadsheets start a new cell, which may be a formula, after a semicolon or a tab.
   */
  private static final QuoteStrategy QUOTING =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int field, String value) {
          return value.contains(";") || value.contains("\t");
        }

        @Override
        public boolean quoteEmpty(int line, int field) {
          return true;
        }
      };

  /** A table for a person, CSV for a pipe. */
  public static Format suitable() {
    return Screen.outIsTerminal() ? TABLE : CSV;
  }

  public void print(PrintWriter out, List<String> columns, List<List<Object>> rows, Verdict verdict)
      throws IOException {
    if (this == JSON) {
      printJson(out, columns, rows, verdict);
    } else if (columns.isEmpty()) {
      // No row in an incomplete answer does not make the query false.
      out.println(!rows.isEmpty() ? "true" : verdict.isComplete() ? "false" : "unknown");
    } else if (this == TABLE) {
      int shown =
          (int) columns.stream().takeWhile(name -> !Findings.FOR_PROGRAMS.contains(name)).count();
      if (verdict.findings() == null || shown == columns.size()) {
        Table.print(out, columns, rows);
      } else {
        Table.print(
            out,
            columns.subList(0, shown),
            rows.stream().map(row -> row.subList(0, shown)).toList());
      }
    } else {
      printCsv(out, columns, rows);
    }
    out.flush();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static void printCsv(PrintWriter out, List<String> columns, List<List<Object>> rows)
      throws IOException {
    CsvWriter csv =
        CsvWriter.builder().lineDelimiter(LineDelimiter.LF).quoteStrategy(QUOTING).build(out);
    csv.writeRecord(columns);
    rows.forEach(row -> csv.writeRecord(row.stream().map(Format::cell).toList()));
    csv.flush();
  }

  /** Text that a spreadsheet would run gets an apostrophe. JSON keeps it exact. */
  private static String cell(Object value) {
    return value instanceof String text ? CsvLines.withoutFormulas(text) : Values.format(value);
  }

  private static void printJson(
      PrintWriter out, List<String> columns, List<List<Object>> rows, Verdict verdict)
      throws IOException {
    var answer = new LinkedHashMap<String, Object>();
    answer.put("columns", columns);
    answer.put("rows", rows);
    verdict.json().forEachEntry(answer::put);
    Values.configure(JsonMapper.builder())
        .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
        .build()
        .writeValue(out, answer);
    out.println();
  }
}
