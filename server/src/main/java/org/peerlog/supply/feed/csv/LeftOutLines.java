package org.peerlog.supply.feed.csv;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;

/** Accounts for the lines of one sheet that give no row, by their reasons. */
final class LeftOutLines {
  private static final int MOST_REASONS = 12;

  private final Map<String, Lines> byReason = new LinkedHashMap<>();

  private record Lines(int first, long count) {}

  /**
   * @param reason a clause, such as {@code Plant is "2000"}
   */
  void add(int line, String reason) {
    boolean hasRoom = byReason.size() < MOST_REASONS || byReason.containsKey(reason);
    byReason.merge(
        hasRoom ? reason : "other values",
        new Lines(line, 1),
        (earlier, _) -> new Lines(earlier.first, earlier.count + 1));
  }

  void report(Sheet sheet, Notes remarks) {
    long count = byReason.values().stream().mapToLong(Lines::count).sum();
    if (count > 0) {
      String reasons =
          byReason.entrySet().stream()
              .map(each -> describe(each.getKey(), each.getValue()))
              .collect(joining("; "));
      remarks.add(
          sheet.input().name(),
          0,
          "leaving %d %s out of %s: %s"
              .formatted(count, count == 1 ? "line" : "lines", sheet.relation(), reasons));
    }
  }

  private static String describe(String reason, Lines lines) {
    String more = lines.count == 1 ? "" : " and %d more".formatted(lines.count - 1);
    return "%s (line %d%s)".formatted(reason, lines.first, more);
  }
}
