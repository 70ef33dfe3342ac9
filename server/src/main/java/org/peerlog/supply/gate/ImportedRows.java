package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.rules.StandardRelease.UNITS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.supply.bills.Edits;
import org.peerlog.supply.bills.Line;
import org.peerlog.supply.bills.Provenance;
import org.peerlog.supply.bills.Provenance.Entry;
import org.peerlog.supply.bills.StoredFacts;
import org.peerlog.supply.bills.Tables;

/**
 * One attempt to merge an upload with the rows that documents gave. It reads about as much as the
 * upload names or replaces. {@link ImportedListings} does the lists, and this class the bills.
 *
 * <p>Invariant: an upload replaces only the files' rows. A document's row goes if the upload names
 * it for removal, or by force, and force removes only what would have been refused without it.
 */
final class ImportedRows {
  private static final int MOST_NOTES = 20;

  private record Note(String relation, String message) {}

  final LoadRequest request;
  final StoredFacts stored;
  final Edits edits;
  final Provenance provenance;
  private final Staging attempt;
  private final Snapshot before;
  private final List<Note> problems = new ArrayList<>();
  private final List<Note> warnings = new ArrayList<>();
  private final Map<String, Long> keptByRelation = new TreeMap<>();
  private long moreProblems;

  private ImportedRows(LoadRequest request, Staging attempt, Snapshot before) {
    this.request = request;
    this.attempt = attempt;
    this.before = before;
    this.stored = new StoredFacts(before, Tables.USUAL);
    this.edits = new Edits(attempt);
    this.provenance = new Provenance(stored, edits, /* isRecorded= */ true);
  }

  /** Returns null if the upload can touch nothing that a document gave. */
  static @Nullable ImportedRows merge(LoadRequest request, Staging attempt, Snapshot before) {
    if (!Provenance.isDeclaredIn(before.program())
        || (!attempt.relations().contains(BOM)
            && Collections.disjoint(attempt.relations(), ImportedListings.LISTS))) {
      return null;
    }
    var rows = new ImportedRows(request, attempt, before);
    if (rows.provenance.isEmpty()) {
      return null;
    }
    Comparison upload = rows.soFar();
    rows.recordGivenLines(upload);
    rows.mergeRemovedLines(upload);
    new ImportedListings(rows, upload).merge();
    rows.edits.stage();
    return rows;
  }

  /** The upload with all the edits up to now. */
  Comparison soFar() {
    edits.stage();
    return attempt.compareWith(before, _ -> {});
  }

  /** A line that is stored already would otherwise show no trace of the files. */
  private void recordGivenLines(Comparison upload) {
    var recorded =
        new KeyGroups(upload.snapshotBefore().all(Provenance.RELATION), UploadedUnits.KEY);
    for (RowCursor given = upload.given(BOM); recorded.hasNext() && given.next(); ) {
      if (recorded.has(given.sortKey(UploadedUnits.KEY))) {
        Line line = stored.line(given.row());
        if (!stored.has(line)) {
          forget(line);
        } else if (provenance.entriesOf(line).anyMatch(Entry::isOfADocument)) {
          provenance.set(line, Provenance.FILES, true);
        }
      }
    }
  }

  /** An imported bill for which the files have no line stays whole: half of it could pass. */
  private void mergeRemovedLines(Comparison upload) {
    var recorded = new KeyGroups(upload.snapshotBefore().all(Provenance.RELATION));
    var inFiles = new KeyGroups(upload.given(BOM));
    int width = UploadedUnits.KEY + 1;
    var named = namedForRemoval(BOM, width);
    boolean isSynced = isSynced(BOM);
    String assembly = "";
    boolean staysWhole = false;
    for (RowCursor removed = upload.removed(BOM); removed.next(); ) {
      if (!recorded.has(removed.sortKey(1))) {
        continue;
      }
      Line line = stored.line(removed.row());
      if (!line.assembly().equals(assembly)) {
        assembly = line.assembly();
        staysWhole =
            isSynced
                && !inFiles.has(removed.sortKey(1))
                && provenance.importedLinesOf(assembly).findAny().isPresent();
      }
      Entry document =
          provenance.entriesOf(line).filter(Entry::isOfADocument).findFirst().orElse(null);
      boolean isNamed = named.has(removed.sortKey(width));
      if (staysWhole && !isNamed) {
        keep(BOM, removed);
        provenance.set(line, Provenance.FILES, false);
        if (document == null) {
          warn(
              BOM,
              "%s stays in the imported bill of %s, for which the files have no line; to remove it, give that bill's other lines"
                  .formatted(quote(line.part()), quote(assembly)));
        }
        continue;
      }
      if (inFiles.has(removed.sortKey(1))
          && provenance.entriesOf(line).anyMatch(Entry::isOwnDocument)) {
        // To change a product's lines is not to retire it.
        provenance.set(assembly, Provenance.DESCRIBED, assembly, true);
      }
      forget(line);
      if (document != null && !isNamed) {
        needForce(
            BOM,
            "this would remove %s from the bill of %s, where the document of %s put it; add that line to the file, or import a document without it"
                .formatted(quote(line.part()), quote(assembly), quote(document.source())));
      }
    }
  }

  private void forget(Line line) {
    provenance.entriesOf(line).forEach(entry -> provenance.set(line, entry.source(), false));
  }

  /** {@code PUT} promises that the relation equals its file, so it keeps no row in silence. */
  boolean isSynced(String relation) {
    return request.options().way() != WayIn.CSV
        && request.sections().stream()
            .anyMatch(
                section ->
                    section.relation().equals(relation)
                        && section.mode() == Section.Mode.REPLACE
                        && section.where().isEmpty());
  }

  KeyGroups namedForRemoval(String relation, int columns) {
    return new KeyGroups(
        attempt.relations().contains(relation) ? attempt.unwanted(relation) : RowCursor.empty(),
        columns);
  }

  void keep(String relation, RowCursor at) {
    edits.add(relation, at.row());
    keptByRelation.merge(relation, 1L, Long::sum);
  }

  Object quote(String storedValue) {
    return request.quote(storedValue, null);
  }

  void needForce(String relation, String message) {
    if (problems.size() < MOST_NOTES) {
      problems.add(new Note(relation, message));
    } else {
      moreProblems++;
    }
  }

  void warn(String relation, String message) {
    if (warnings.size() < MOST_NOTES) {
      warnings.add(new Note(relation, message));
    }
  }

  void check(Comparison staged, LoadNotes notes) {
    checkUnits(staged);
    warnings.forEach(note -> notes.warning(request.firstSectionOf(note.relation), note.message));
    keptByRelation.forEach(
        (relation, count) ->
            notes.warning(
                request.firstSectionOf(relation),
                "%s also keeps %d imported %s"
                    .formatted(relation, count, count == 1 ? "row" : "rows")));
    if (!request.isForced() && !problems.isEmpty()) {
      notes.needs("force");
      problems.forEach(note -> notes.problem(request.firstSectionOf(note.relation), note.message));
      notes.moreProblems(moreProblems);
    }
  }

  /** A line in another unit is another line. */
  private void checkUnits(Comparison staged) {
    var imported = new KeyGroups(staged.after(Provenance.RELATION), UploadedUnits.KEY);
    for (RowCursor units = staged.removed(UNITS);
        staged.relations().contains(BOM) && units.next(); ) {
      if (imported.has(units.sortKey(UploadedUnits.KEY))) {
        needForce(
            BOM,
            "this would change the unit of %s in the bill of %s, where a document put it; give that line the unit %s"
                .formatted(
                    quote(units.row()[1].toString()),
                    quote(units.row()[0].toString()),
                    quote(units.row()[UploadedUnits.KEY].toString())));
      }
    }
  }
}
