package org.peerlog.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Prints figures for people, and then as one last line of JSON. */
public final class Printer {
  private static final int LINE_WIDTH = 100;

  /** The columns worth a place in a table; the JSON has the rest. */
  private static final List<String> COLUMNS =
      List.of(
          """
          name pass second rate sent complete busy incomplete failed wrong p50_ms p90_ms p99_ms max_ms \
          goodput goodput_of_peak admitted_count missed refused_late admitted_on_time rows \
          facts_read_ratio tuples_shipped_ratio messages \
          cpu_ms_per_audit cpu_us_per_row subgoals ms cpu_us_per_subgoal \
          failed_origin_sent failed_origin_complete cores \
          rss_mib threads files\
          """
              .split(" ", -1));

  private Printer() {}

  public static void print(Figures figures, PrintStream out) {
    JsonNode json = Json.MAPPER.valueToTree(figures);
    var line = new StringBuilder();
    for (var field : json.properties()) {
      JsonNode value = field.getValue();
      String item = value.isArray() ? "" : field.getKey() + "=" + show(value) + "  ";
      if (!line.isEmpty() && (value.isArray() || line.length() + item.length() > LINE_WIDTH)) {
        out.println(line.toString().stripTrailing());
        line.setLength(0);
      }
      line.append(item);
      if (value.isArray()) {
        table(value, out);
      }
    }
    out.println(line.toString().stripTrailing());
    out.println(json);
  }

  private static void table(JsonNode rows, PrintStream out) {
    var lines = new ArrayList<StringBuilder>();
    for (int i = 0; i <= rows.size(); i++) {
      lines.add(new StringBuilder());
    }
    for (String column : COLUMNS) {
      if (rows.valueStream().anyMatch(row -> row.has(column))) {
        var cells = new ArrayList<>(List.of(column));
        rows.forEach(row -> cells.add(show(row.path(column))));
        int width = cells.stream().mapToInt(String::length).max().orElseThrow();
        for (int i = 0; i < cells.size(); i++) {
          lines.get(i).repeat(' ', width + 2 - cells.get(i).length()).append(cells.get(i));
        }
      }
    }
    lines.forEach(out::println);
    var reasons = new LinkedHashSet<String>();
    rows.forEach(row -> row.path("reasons").fieldNames().forEachRemaining(reasons::add));
    reasons.stream().limit(10).forEach(reason -> out.println("  miss: " + reason));
  }

  private static String show(JsonNode value) {
    return value.isNull() ? "-" : value.isContainerNode() ? value.toString() : value.asText();
  }
}
