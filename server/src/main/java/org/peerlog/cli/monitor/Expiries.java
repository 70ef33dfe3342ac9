package org.peerlog.cli.monitor;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.peerlog.cli.monitor.Digest.Change;
import org.peerlog.cli.monitor.Digest.Kind;

/** The last good days that have been told. Products' own waivers can give a part several. */
final class Expiries {
  private final Map<FindingRow.Key, List<FindingRow>> told = new LinkedHashMap<>();
  private final Consumer<Change> changes;

  Expiries(List<FindingRow> before, Consumer<Change> changes) {
    before.forEach(row -> told.computeIfAbsent(row.key(), _ -> new ArrayList<>(1)).add(row));
    this.changes = changes;
  }

  /** Takes the settled rows of the parts that are good today, or whose bills are to change. */
  void add(List<FindingRow> rows, boolean isComplete) {
    Map<FindingRow.Key, List<FindingRow>> now = new LinkedHashMap<>();
    rows.forEach(row -> now.computeIfAbsent(row.key(), _ -> new ArrayList<>(1)).add(row));
    if (isComplete) {
      told.keySet().retainAll(now.keySet());
    }
    now.forEach((key, its) -> add(key, byDay(its), isComplete));
  }

  private void add(FindingRow.Key key, Map<String, FindingRow> now, boolean isComplete) {
    Map<String, FindingRow> before = byDay(told.getOrDefault(key, List.of()));
    Map<String, FindingRow> days = new HashMap<>(isComplete ? Map.of() : before);
    for (FindingRow row : now.values()) {
      FindingRow old = before.get(row.expires());
      FindingRow known = old == null || isComplete ? row : row.alsoIn(old.products());
      days.put(row.expires(), known);
      if (old == null || !row.notIn(old).isEmpty()) {
        changes.accept(Change.of(Kind.EXPIRING, known, old));
      }
    }
    told.put(key, new ArrayList<>(days.values()));
  }

  private static Map<String, FindingRow> byDay(List<FindingRow> rows) {
    return rows.stream()
        .collect(
            groupingBy(
                FindingRow::expires,
                TreeMap::new,
                collectingAndThen(toList(), FindingRow::merged)));
  }

  /** The part is a finding now, so nothing is about to expire in those products. */
  void dropFor(FindingRow finding) {
    if (told.get(finding.key()) instanceof List<FindingRow> days) {
      days.removeIf(
          each -> each.products().isEmpty() || !each.notIn(finding).equals(each.products()));
    }
  }

  List<FindingRow> all() {
    return told.values().stream().flatMap(List::stream).toList();
  }
}
