package org.peerlog.cli.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.supply.form.Findings;

/** Puts a form's rows as an earlier release gave them, so that its records can be compared. */
final class EarlierColumns {
  private static final Set<String> ADDED =
      Set.of(
          "Result", "Note", Findings.REASONS, Findings.SETTLED, Findings.SUPPLIER, Findings.COVERS);

  /** What else is wrong with a non-member's part. No note of 0.2.0 begins so. */
  private static final Pattern FURTHER_REASONS =
      Pattern.compile(
          "\\A(?:(?:its bill|its maker shows no line|no bill of materials|revoked on)[^;]*+(?:;"
              + " |\\z))++");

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
    int note = record.columns().contains(Findings.REASONS) ? -1 : record.columns().indexOf("Note");
    return rows.stream()
        .map(row -> withPlainNote(row.subList(0, width), note))
        .map(row -> withFewerReasons(row, status, recorded))
        .toList();
  }

  private static List<Object> withPlainNote(List<Object> row, int note) {
    if (note < 0 || !(row.get(note) instanceof String words)) {
      return row;
    }
    var plain = new ArrayList<>(row);
    plain.set(note, FURTHER_REASONS.matcher(words).replaceFirst(""));
    return plain;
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
