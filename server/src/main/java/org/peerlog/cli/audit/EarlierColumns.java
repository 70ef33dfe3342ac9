package org.peerlog.cli.audit;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

  private static final Set<String> WITH_REASONS = Set.of("Status", Findings.REASONS);

  private EarlierColumns() {}

  /** Null unless these columns are the record's, and then any that later releases have added. */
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
    Map<List<Object>, List<List<Object>>> byRest =
        record.columns().containsAll(WITH_REASONS)
            ? record.rows().stream()
                .collect(groupingBy(row -> withoutReasons(row, record.columns())))
            : Map.of();
    boolean isNarrower = width < columns.size();
    int status = isNarrower ? record.columns().indexOf("Status") : -1;
    int note = record.columns().indexOf("Note");
    int plainNote = isNarrower && !record.columns().contains(Findings.REASONS) ? note : -1;
    return rows.stream()
        .map(row -> withPlainNote(row.subList(0, width), plainNote))
        .map(row -> withoutOpenSuppliers(row, note, recorded))
        .map(row -> withFewerReasons(row, status, recorded))
        .map(row -> withoutLaterReasons(row, record.columns(), recorded, byRest))
        .toList();
  }

  /**
   * In release 0.4.0, one reason could hide another. A row with the same result stands for the
   * recorded one that has just some of its reasons, and the words for those.
   */
  private static List<Object> withoutLaterReasons(
      List<Object> row,
      List<String> columns,
      Set<List<Object>> recorded,
      Map<List<Object>, List<List<Object>>> byRest) {
    if (byRest.isEmpty() || recorded.contains(row)) {
      return row;
    }
    int reasons = columns.indexOf(Findings.REASONS);
    int status = columns.indexOf("Status");
    for (List<Object> earlier : byRest.getOrDefault(withoutReasons(row, columns), List.of())) {
      if (lacksSome(earlier.get(reasons), row.get(reasons), " ")
          && (earlier.get(status).equals(row.get(status))
              || lacksSome(earlier.get(status), row.get(status), "; "))) {
        return earlier;
      }
    }
    return row;
  }

  /** Whether the first list has some of the second's items, and no other. */
  private static boolean lacksSome(Object some, Object all, String between) {
    List<String> few = List.of(some.toString().split(between, -1));
    List<String> many = List.of(all.toString().split(between, -1));
    return few.size() < many.size() && many.containsAll(few);
  }

  private static List<Object> withoutReasons(List<Object> row, List<String> columns) {
    return IntStream.range(0, Math.min(row.size(), columns.size()))
        .filter(at -> !WITH_REASONS.contains(columns.get(at)))
        .mapToObj(row::get)
        .toList();
  }

  /** The notes of 0.3.0 do not say for which suppliers a partly accepted finding is open. */
  private static List<Object> withoutOpenSuppliers(
      List<Object> row, int note, Set<List<Object>> recorded) {
    if (note < 0 || !(row.get(note) instanceof String words) || recorded.contains(row)) {
      return row;
    }
    int start = words.indexOf(Findings.STILL_OPEN);
    var shorter = new ArrayList<>(row);
    for (int end = start; end >= 0 && (end = words.indexOf("; ", end + 1)) >= 0; ) {
      shorter.set(note, words.substring(0, start) + words.substring(end + 2));
      if (recorded.contains(shorter)) {
        return shorter;
      }
    }
    return row;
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
