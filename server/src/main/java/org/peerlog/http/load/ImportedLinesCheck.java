package org.peerlog.http.load;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.peerlog.bills.Provenance;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.store.Snapshot;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.store.load.RowSorter;
import org.peerlog.store.load.Section;
import org.peerlog.store.load.Staging;
import org.peerlog.value.Value;

/**
 * Keeps files and imported documents from dropping each other's lines of a bill. A file that knows
 * nothing of an imported line could otherwise remove the very line that makes an audit fail.
 */
final class ImportedLinesCheck implements LoadCheck {
  private static final String BOM = "bom";
  private static final int LINE_COLUMNS = 4;
  private static final Value OTHER_SOURCE = Value.of(Provenance.OTHER_SOURCE);

  @Override
  public void rewrite(LoadRequest request, Staging staging) {
    Snapshot stored = request.call().latest();
    if (staging.relations().contains(Provenance.RELATION)
        || !Provenance.isDeclaredIn(staging.program())
        || !Provenance.isDeclaredIn(stored.program())) {
      return;
    }
    if (staging.relations().contains(BOM)) {
      recordSharedLines(staging, stored);
    }
    if (request.isForced()) {
      return;
    }
    if (replacesAll(request, BOM)) {
      keepBillsOfDocuments(staging, stored);
    }
    if (replacesAll(request, StandardTables.PRODUCT)) {
      keepListed(
          StandardTables.PRODUCT, staging, stored, row -> row[0].equals(row[LINE_COLUMNS]), 0);
    }
    if (replacesAll(request, StandardTables.OUTSIDE)) {
      Set<Value> members = request.members();
      keepListed(StandardTables.OUTSIDE, staging, stored, row -> !members.contains(row[2]), 2);
    }
  }

  static boolean replacesAll(LoadRequest request, String relation) {
    return request.sections().stream()
        .anyMatch(
            section ->
                section.relation().equals(relation)
                    && section.mode() == Section.Mode.REPLACE
                    && section.where().isEmpty());
  }

  /**
   * Keeps the rows of a list that name a column of one of these imported lines, if it is stored.
   */
  private static void keepListed(
      String list, Staging staging, Snapshot stored, Predicate<Value[]> counts, int column) {
    var tables = new StandardTables(stored);
    RowSorter kept = staging.newSorter();
    Value last = null;
    for (RowCursor imported = staging.stored(Provenance.RELATION, stored); imported.next(); ) {
      Value[] row = imported.row();
      if (!row[column].equals(last)
          && !row[LINE_COLUMNS].equals(OTHER_SOURCE)
          && counts.test(row)
          && tables.has(BOM, Arrays.copyOf(row, LINE_COLUMNS))) {
        last = row[column];
        tables.rows(list, last).forEach(listed -> kept.add(listed, null));
      }
    }
    add(kept, keptIn(list), staging);
  }

  static Section keptIn(String relation) {
    return new Section(relation, Section.Mode.ADD, Map.of(), "imported documents", Map.of());
  }

  private static void add(RowSorter kept, Section section, Staging staging) {
    Value[] last = null;
    for (RowCursor rows = kept.sorted(); rows.next(); last = rows.row()) {
      if (last == null) {
        staging.begin(section);
      }
      if (!Arrays.equals(last, rows.row())) {
        staging.add(rows.row(), 0);
      }
    }
  }

  /** Keeps the imported lines of each assembly for which the files have no line at all. */
  private static void keepBillsOfDocuments(Staging staging, Snapshot stored) {
    RowCursor imported = staging.stored(Provenance.RELATION, stored);
    var tables = new StandardTables(stored);
    RowSorter kept = staging.newSorter();
    KeyGroups bills = null;
    Value[] last = Value.NONE;
    boolean isInFiles = false;
    while (imported.next()) {
      Value[] row = imported.row();
      Value[] line = Arrays.copyOf(row, LINE_COLUMNS);
      if (row[LINE_COLUMNS].equals(OTHER_SOURCE) || Arrays.equals(line, last)) {
        continue;
      }
      if (last.length == 0 || !last[0].equals(line[0])) {
        bills = bills == null ? new KeyGroups(staging.given(BOM)) : bills;
        isInFiles = !bills.take(imported.sortKey(1)).isEmpty();
      }
      last = line;
      if (!isInFiles) {
        tables.rows(BOM, line).forEach(whole -> kept.add(whole, null));
      }
    }
    add(kept, keptIn(BOM), staging);
  }

  /** Records that a file gives a line of a component's bill too. */
  private static void recordSharedLines(Staging staging, Snapshot stored) {
    forEachMatch(
        staging.stored(Provenance.RELATION, stored),
        () -> staging.given(BOM),
        line -> {
          if (line[LINE_COLUMNS].equals(line[0])) {
            return; // A document has the last word on its own product's bill.
          }
          if (!staging.relations().contains(Provenance.RELATION)) {
            staging.begin(new Section(Provenance.RELATION, Section.Mode.ADD));
          }
          staging.add(new Value[] {line[0], line[1], line[2], line[3], OTHER_SOURCE}, 0);
        });
  }

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    int section = request.firstToReplace(BOM);
    if (request.isForced()
        || section == request.sections().size()
        || !Provenance.isDeclaredIn(staged.before().program())) {
      return;
    }
    int kept = request.sections().indexOf(keptIn(BOM));
    for (RowCursor added = staged.added(BOM); kept >= 0 && added.next(); ) {
      if (added.origin() instanceof Origin origin && origin.section() == kept) {
        throw Refusal.unavailable(
            "an import changed the bills meanwhile, and nothing was saved; send it again");
      }
    }
    forEachMatch(
        staged.after(Provenance.RELATION),
        () -> staged.removed(BOM),
        row -> {
          if (!row[LINE_COLUMNS].equals(OTHER_SOURCE)) {
            notes.needs("force");
            notes.problem(
                new Origin(section, 0),
                ("this would remove %s from the bill of %s, where the document of %s put it; add"
                        + " that line to the file, or import a document without it")
                    .formatted(row[1], row[0], row[LINE_COLUMNS]));
          }
        });
  }

  /** Gives those of the rows that start with one of the lines, which are not read if none can. */
  private static void forEachMatch(
      RowCursor rows, Supplier<RowCursor> ofLines, Consumer<Value[]> action) {
    if (!rows.next()) {
      return;
    }
    RowCursor lines = ofLines.get();
    for (boolean hasMore = lines.next(); hasMore; ) {
      int order = Arrays.compareUnsigned(rows.sortKey(LINE_COLUMNS), lines.sortKey(LINE_COLUMNS));
      if (order == 0) {
        action.accept(rows.row());
      }
      hasMore = order <= 0 ? rows.next() : lines.next();
    }
  }
}
