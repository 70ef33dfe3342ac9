package org.peerlog.cli.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.form.Findings;

/** Puts a form's rows as an earlier release gave them, so that its records can be compared. */
final class EarlierColumns {
  private static final Set<String> ADDED =
      Set.of(
          "Result", "Note", Findings.REASONS, Findings.SETTLED, Findings.SUPPLIER, Findings.COVERS);

  private EarlierColumns() {}

  /** Null unless these columns are the record's, and then some that later releases have added. */
  static @Nullable List<List<Object>> cut(
      AuditRecord record, List<String> columns, List<List<Object>> rows) {
    int width = record.columns().size();
    if (record.form() == null
        || columns.size() < width
        || !columns.subList(0, width).equals(record.columns())
        || !ADDED.containsAll(columns.subList(width, columns.size()))) {
      return null;
    }
    var recorded = new HashSet<>(record.rows());
    int status = record.columns().indexOf("Status");
    return rows.stream()
        .map(row -> withFewerReasons(row.subList(0, width), status, recorded))
        .toList();
  }

  /** A release that has no column of reasons leaves the later ones out of a status too. */
  private static List<Object> withFewerReasons(
      List<Object> row, int status, Set<List<Object>> recorded) {
    if (status < 0 || recorded.contains(row) || !(row.get(status) instanceof String words)) {
      return row;
    }
    var shorter = new ArrayList<>(row);
    for (int end = words.indexOf("; "); end >= 0; end = words.indexOf("; ", end + 1)) {
      shorter.set(status, words.substring(0, end));
      if (recorded.contains(shorter)) {
        return shorter;
      }
    }
    return row;
  }
}
