package org.peerlog.cli.audit;

import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.cli.output.Screen;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Result;

/** The counts that a record's verdict had. Only its rows are signed, so they follow from those. */
public record RecordCounts(long findings, long accepted, long expiring) {
  static RecordCounts of(AuditRecord record) {
    long accepted = count(record, "accepted");
    return new RecordCounts(
        count(record, "finding"),
        accepted,
        looksAhead(record) ? accepted + count(record, "pass") : 0);
  }

  /** If so, even a row that passes is there because it soon will not. */
  static boolean looksAhead(AuditRecord record) {
    return record.columns().contains(Findings.DAYS_LEFT);
  }

  static long count(AuditRecord record, String result) {
    return count(record.columns(), Conclusion.rowsWith(record, result));
  }

  /**
   * What an incomplete answer has found so far, such as "2 findings, and 5 more in doubt". Only a
   * finding that the complete answer would have too counts.
   */
  public static String findingsSoFar(List<String> columns, List<List<Object>> rows) {
    long settled = settledFindings(columns, rows);
    long inDoubt = count(columns, findingsAmong(columns, rows)) - settled;
    return Screen.count(settled, "finding")
        + " so far"
        + (inDoubt == 0 ? "" : ", and %,d more in doubt".formatted(inDoubt));
  }

  public static long settledFindings(List<String> columns, List<List<Object>> rows) {
    return count(
        columns,
        findingsAmong(columns, rows).stream()
            .filter(row -> Findings.isSettled(columns, row))
            .toList());
  }

  private static List<List<Object>> findingsAmong(List<String> columns, List<List<Object>> rows) {
    int result = columns.indexOf("Result");
    return rows.stream().filter(row -> Result.countOf(row.get(result)).equals("finding")).toList();
  }

  /** Rows that only continue a list of products count as one. */
  public static long count(List<String> columns, List<List<Object>> rows) {
    int products = columns.indexOf("Products");
    int note = columns.indexOf("Note");
    return products < 0
        ? rows.size()
        : rows.stream()
            .map(
                row ->
                    IntStream.range(0, row.size())
                        .filter(i -> i != products)
                        .mapToObj(
                            i ->
                                i == note
                                    ? Findings.noteOfWhole(row.get(i).toString())
                                    : row.get(i))
                        .toList())
            .distinct()
            .count();
  }
}
