package org.peerlog.supply.gate;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.supply.bills.Provenance;
import org.peerlog.supply.rules.StandardRelease;

/** An export that was cut short or filtered looks like a file with most of its rows removed. */
final class RemovalGuard {
  private static final int FEWEST_GUARDED_ROWS = 100;

  private static final Set<String> BESIDE_LINES =
      Set.of(StandardRelease.UNITS, StandardRelease.DIVISORS, StandardTables.COMING_LINE);

  /**
   * Columns in which a row may change and stay the same row. Those before it tell rows apart, but a
   * site's renewed certificate also has a new number and day of issue.
   */
  private static final List<String> CHANGING = List.of("quantity", "expires", "until");

  private RemovalGuard() {}

  static void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    for (String relation : staged.relations()) {
      if (relation.equals(Provenance.RELATION)
          || (BESIDE_LINES.contains(relation) && staged.relations().contains(StandardTables.BOM))) {
        continue; // These go with the lines of bills, which are guarded.
      }
      Comparison.Counts counts = staged.counts(relation);
      long stored = counts.stored().orElse(0);
      if (refuses(request, staged, relation)) {
        notes.needs("allow_removals");
        notes.problem(
            new Origin(request.firstToReplace(relation), 0),
            "this would remove %d of the %d rows of %s, which is over a tenth"
                .formatted(lost(staged, relation), stored, relation));
      }
    }
  }

  /** How many rows that are still in use a relation of any size may lose in one write. */
  static long usualLoss(long stored) {
    return Math.max(FEWEST_GUARDED_ROWS - 1, stored) / 10;
  }

  static boolean refuses(LoadRequest request, Comparison staged, String relation) {
    Comparison.Counts counts = staged.counts(relation);
    long stored = counts.stored().orElse(0);
    return request.options().way() == WayIn.SECTIONS
        && !request.allowsRemovals()
        && stored >= FEWEST_GUARDED_ROWS
        && 10 * counts.dropped() > stored
        && 10 * lost(staged, relation) > stored;
  }

  /** The dropped rows, less each that an added one renews, or gives another quantity. */
  private static long lost(Comparison staged, String relation) {
    long lost = staged.counts(relation).dropped();
    Program rules = staged.before().program();
    List<String> columns = StandardTables.columnNames(rules, relation);
    int changing = CHANGING.stream().mapToInt(columns::indexOf).max().orElseThrow();
    int key = relation.equals(StandardTables.SITE_CERTIFICATE) ? Math.min(2, changing) : changing;
    boolean isStandard =
        StandardTables.underlie(rules) && StandardRules.RELATIONS.contains(relation);
    if (key <= 0 || (!isStandard && changing < columns.size() - 1)) {
      return lost;
    }
    var added = new KeyGroups(staged.added(relation), key);
    for (var removed = new KeyGroups(staged.removed(relation), key); removed.hasNext(); ) {
      byte[] group = removed.key();
      List<Value> now = added.take(group).stream().map(each -> each.row()[changing]).toList();
      if (now.isEmpty()) {
        var _ = removed.skip();
        continue;
      }
      Value latest = Collections.max(now);
      long replaced =
          removed.take(group).stream()
              .filter(
                  old ->
                      columns.get(changing).equals("quantity")
                          || old.row()[changing].compareTo(latest) < 0)
              .count();
      lost -= Math.min(replaced, now.size());
    }
    return lost;
  }
}
