package org.peerlog.supply.gate;

import static org.peerlog.supply.bills.Provenance.DESCRIBED;
import static org.peerlog.supply.bills.Provenance.EMPTY;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;
import static org.peerlog.supply.gate.StandardTables.RAW;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Comparison;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedSnapshot;
import org.peerlog.supply.bills.Provenance;
import org.peerlog.supply.bills.Provenance.Entry;

/**
 * Merges an upload with what documents gave to the lists of parts, raw parts, products and
 * non-members.
 *
 * <p>Invariant: a list is the union of what the files and the documents give, in whatever order
 * they came. A document gives its product, and the own parts and the non-members in its lines. Its
 * product counts only while the files list some, since an empty list stands for all. Its word that
 * a component is empty counts only while the files neither list that part nor give it a bill.
 */
final class ImportedListings {
  static final List<String> LISTS = List.of(PART, RAW, PRODUCT, OUTSIDE);

  private static final int MOST_LOOKUPS = 1000;

  private final ImportedRows rows;
  private final LoadRequest request;
  private final Provenance provenance;
  private final Comparison upload;

  /** The upload with the bills merged. */
  private final Comparison merged;

  ImportedListings(ImportedRows rows, Comparison upload) {
    this.rows = rows;
    this.request = rows.request;
    this.provenance = rows.provenance;
    this.upload = upload;
    this.merged = rows.soFar();
  }

  void merge() {
    LISTS.forEach(this::recordGiven);
    if (upload.given(RAW).next()) {
      markRawPartsOfUnrecordedDocuments();
    }
    mergeRemoved(PART, /* documentsCount= */ true);
    mergeRemoved(OUTSIDE, /* documentsCount= */ true);
    if (upload.relations().contains(PRODUCT)) {
      mergeProducts();
    }
    var named = rows.namedForRemoval(RAW, 1);
    for (RowCursor removed = upload.removed(RAW); named.hasNext() && removed.next(); ) {
      if (named.has(removed.sortKey(1))) {
        forget(RAW, numberAt(removed));
      }
    }
    removeRawPartsUsedAgain();
    if (List.of(BOM, PART, RAW).stream().anyMatch(name -> request.firstSectionOf(name) != null)) {
      mergeRaw(rows.soFar());
    }
  }

  private void recordGiven(String list) {
    var recorded = new KeyGroups(upload.snapshotBefore().all(Provenance.RELATION));
    for (RowCursor given = upload.given(list); recorded.hasNext() && given.next(); ) {
      if (recorded.has(given.sortKey(1))) {
        forgetSource(list, numberAt(given));
      }
    }
  }

  private void markRawPartsOfUnrecordedDocuments() {
    RowSorter parts = upload.newSorter();
    String source = Provenance.FILES;
    boolean isRecorded = true;
    for (RowCursor entries = entriesThatMayUseRawParts(); entries.next(); ) {
      Entry entry = provenance.entry(entries.row());
      if (entry.isOfADocument() && entry.isOfALine()) {
        if (!entry.source().equals(source)) {
          source = entry.source();
          isRecorded = provenance.hasMark(source, Provenance.HAS_STATEMENTS);
        }
        if (!isRecorded) {
          parts.add(new Value[] {entries.row()[1]}, null);
        }
      }
    }
    var given = new KeyGroups(upload.given(RAW));
    for (RowCursor part = parts.sorted(); part.next(); ) {
      if (given.has(part.sortKey(1))) {
        provenance.set(numberAt(part), Provenance.RAW_BY_FILES, Provenance.FILES, true);
      }
    }
  }

  /** An entry of a line means nothing unless the line is stored. */
  private RowCursor entriesThatMayUseRawParts() {
    StagedSnapshot before = upload.snapshotBefore();
    if (upload.counts(RAW).rows() > MOST_LOOKUPS) {
      return before.all(Provenance.RELATION);
    }
    RowSorter lines = upload.newSorter();
    for (RowCursor given = upload.given(RAW); given.next(); ) {
      rows.stored
          .usesOf(numberAt(given))
          .forEach(
              use -> lines.add(new Value[] {Value.of(use.assembly()), Value.of(use.part())}, null));
    }
    RowSorter entries = upload.newSorter();
    var recorded = new KeyGroups(before.all(Provenance.RELATION), 2);
    for (RowCursor line = lines.sorted(); line.next(); ) {
      recorded.take(line.sortKey(2)).forEach(entry -> entries.add(entry.row(), null));
    }
    return entries.sorted();
  }

  /** A part that its documents have dropped stays raw only while nothing has it. */
  private void removeRawPartsUsedAgain() {
    RowSorter numbers = merged.newSorter();
    for (RowCursor lines = upload.added(BOM); lines.next(); ) {
      if (!request.isAnotherMember(lines.row()[2])) {
        numbers.add(new Value[] {lines.row()[1]}, null);
      }
    }
    for (RowCursor products = upload.added(PRODUCT); products.next(); ) {
      numbers.add(new Value[] {products.row()[0]}, null);
    }
    var recorded = new KeyGroups(upload.snapshotBefore().all(Provenance.RELATION));
    var rawByUpload = new KeyGroups(upload.given(RAW));
    for (RowCursor used = numbers.sorted(); recorded.hasNext() && used.next(); ) {
      if (recorded.has(used.sortKey(1))
          && !rawByUpload.has(used.sortKey(1))
          && !provenance.isFromFiles(RAW, numberAt(used))
          && provenance.whoSays(numberAt(used), EMPTY).findAny().isEmpty()) {
        rows.edits.remove(RAW, used.row());
        provenance.retract(numberAt(used), RAW);
      }
    }
  }

  private void mergeRemoved(String list, boolean documentsCount) {
    var named = rows.namedForRemoval(list, 1);
    boolean isSynced = rows.isSynced(list);
    KeyGroups imported = null;
    for (RowCursor removed = upload.removed(list); removed.next(); ) {
      String number = numberAt(removed);
      if (documentsCount && !named.has(removed.sortKey(1))) {
        imported = imported == null ? new KeyGroups(givenByDocuments(list)) : imported;
        if (imported.has(removed.sortKey(1))) {
          if (isSynced) {
            rows.keep(list, removed);
            provenance.setFromFiles(list, number, false);
            continue;
          }
          needForce(list, number);
        }
      }
      forget(list, number);
      if (documentsCount && !list.equals(OUTSIDE)) {
        provenance.retract(number, DESCRIBED);
      }
    }
  }

  private void needForce(String list, String number) {
    rows.needForce(
        list,
        "this would remove %s from %s, where a document put it; add that row to the file"
            .formatted(rows.quote(number), list));
  }

  /** A row with no record is the files'. */
  private void forgetSource(String list, String number) {
    provenance.retract(number, list);
    if (list.equals(RAW)) {
      provenance.retract(number, Provenance.RAW_IN_DOUBT);
      provenance.retract(number, Provenance.RAW_BY_FILES);
    }
  }

  private void forget(String list, String number) {
    forgetSource(list, number);
    if (list.equals(PART)) {
      provenance.forgetDocument(number);
    }
    if (list.equals(RAW) || list.equals(PART)) {
      provenance.retract(number, EMPTY);
    }
  }

  private RowCursor givenByDocuments(String list) {
    RowSorter given = merged.newSorter();
    int width = UploadedUnits.KEY + 1;
    var lines = new KeyGroups(merged.after(BOM), width);
    Value last = null;
    for (RowCursor entries = merged.after(Provenance.RELATION); entries.next(); ) {
      Entry entry = provenance.entry(entries.row());
      if (entry.isOfADocument()
          && (entry.isOfALine() ? lines.has(entries.sortKey(width)) : entry.says(DESCRIBED))) {
        Value[] row = entries.row();
        // An assembly that imports listed stays listed with its bill, though its last use has gone.
        boolean staysWithItsBill =
            list.equals(PART)
                && !row[0].equals(last)
                && !provenance.isFromFiles(PART, entry.number());
        last = row[0];
        if (staysWithItsBill || (entry.isOwnDocument() && !list.equals(OUTSIDE))) {
          given.add(new Value[] {row[0]}, null);
        }
        if (entry.isOfALine() && listedByLine(list, row) instanceof Value name) {
          given.add(new Value[] {name}, null);
        }
      }
    }
    return given.sorted();
  }

  private @Nullable Value listedByLine(String list, Value[] line) {
    return switch (list) {
      case PART -> line[2].equals(request.self()) ? line[1] : null;
      case OUTSIDE -> request.isMember(line[2]) ? null : line[2];
      default -> null;
    };
  }

  private void mergeProducts() {
    boolean filesListSome = upload.given(PRODUCT).next();
    for (RowCursor left = upload.after(PRODUCT); !filesListSome && left.next(); ) {
      filesListSome = provenance.isFromFiles(PRODUCT, numberAt(left));
    }
    mergeRemoved(PRODUCT, filesListSome);
    if (!filesListSome) {
      for (RowCursor left = upload.after(PRODUCT); left.next(); ) {
        rows.edits.remove(PRODUCT, left.row());
        forget(PRODUCT, numberAt(left));
      }
    } else if (rows.stored.isEmpty(PRODUCT)
        && StandardTables.fits(upload.before().program(), PRODUCT)) {
      var inFiles = new KeyGroups(upload.given(PRODUCT));
      for (RowCursor imported = givenByDocuments(PRODUCT); imported.next(); ) {
        if (!inFiles.has(imported.sortKey(1))) {
          rows.edits.add(PRODUCT, imported.row());
          provenance.setFromFiles(PRODUCT, numberAt(imported), false);
        }
      }
    }
  }

  /**
   * @param soFar has the other lists merged
   */
  private void mergeRaw(Comparison soFar) {
    var parts = new KeyGroups(soFar.after(PART));
    var bills = new KeyGroups(soFar.after(BOM));
    var raw = new KeyGroups(soFar.after(RAW));
    boolean mustEqualFile = request.firstSectionOf(RAW) != null && !rows.isSynced(RAW);
    RowCursor entries = soFar.after(Provenance.RELATION);
    for (boolean hasMore = entries.next(); hasMore; ) {
      byte[] key = entries.sortKey(1);
      var part = new RawPart(entries.row()[0]);
      for (; hasMore && entries.row()[0].equals(part.number); hasMore = entries.next()) {
        part.read(provenance.entry(entries.row()));
      }
      if (part.isCalledEmpty || !part.isRawByFiles) {
        part.merge(parts.has(key) && !bills.has(key), raw.has(key), mustEqualFile);
      }
    }
  }

  /**
   * What {@code imported} says of one number. Each "by files" holds only if there is such a row.
   */
  private final class RawPart {
    final Value number;
    boolean isListedByFiles = true;
    boolean isRawByFiles = true;
    boolean isCalledEmpty;
    boolean callsItselfEmpty;

    RawPart(Value number) {
      this.number = number;
    }

    void read(Entry entry) {
      isListedByFiles &= !entry.says(PART);
      isRawByFiles &= !entry.says(RAW);
      isCalledEmpty |= entry.says(EMPTY);
      callsItselfEmpty |= entry.says(EMPTY) && entry.isOwnDocument();
    }

    /**
     * @param isALeaf whether it is listed and has no bill
     * @param isLeftRaw by the upload
     */
    void merge(boolean isALeaf, boolean isLeftRaw, boolean mustEqualFile) {
      String name = number.toString();
      boolean mayBeRaw = isALeaf && (callsItselfEmpty || !isListedByFiles);
      if (!isALeaf) {
        provenance.retract(name, EMPTY); // If the bill goes one day, that is a finding.
      }
      if (isLeftRaw) {
        if (!isRawByFiles && !mayBeRaw) {
          rows.edits.remove(RAW, number);
          provenance.retract(name, RAW);
          if (isALeaf) {
            rows.warn(
                PART,
                "%s leaves raw: only a document called it empty, and the files list it without calling it raw"
                    .formatted(rows.quote(name)));
          }
        }
      } else if (!mayBeRaw || !isCalledEmpty) {
        provenance.retract(name, RAW);
      } else if (mustEqualFile) {
        needForce(RAW, name);
        forget(RAW, name);
      } else {
        rows.edits.add(RAW, number);
        provenance.setFromFiles(RAW, name, false);
        if (!rows.stored.lists(RAW, name)) {
          rows.warn(
              PART,
              "%s becomes raw: the files have dropped it, and a document calls it empty"
                  .formatted(rows.quote(name)));
        }
      }
    }
  }

  private static String numberAt(RowCursor cursor) {
    return cursor.row()[0].toString();
  }
}
