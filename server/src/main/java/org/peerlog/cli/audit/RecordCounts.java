package org.peerlog.cli.audit;

import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.supply.form.Findings;

/** The counts that a record's verdict had. Only its rows are signed, so they follow from those. */
record RecordCounts(long findings, long accepted, long expiring) {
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

  /** Rows that only continue a list of products count as one. */
  static long count(AuditRecord record, String result) {
    List<List<Object>> rows = Conclusion.rowsWith(record, result);
    int products = record.columns().indexOf("Products");
    int note = record.columns().indexOf("Note");
    return products < 0
        ? rows.size()
        : rows.stream()
            .map(
                row ->
                    IntStream.range(0, row.size())
                        .filter(i -> i != products && i != note)
                        .mapToObj(row::get)
                        .toList())
            .distinct()
            .count();
  }
}
