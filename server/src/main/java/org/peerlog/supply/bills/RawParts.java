package org.peerlog.supply.bills;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;
import static org.peerlog.supply.bills.Provenance.EMPTY;
import static org.peerlog.supply.bills.Provenance.FILES;
import static org.peerlog.supply.bills.Provenance.HAS_STATEMENTS;
import static org.peerlog.supply.bills.Provenance.RAW_BY_FILES;
import static org.peerlog.supply.bills.Provenance.RAW_IN_DOUBT;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.bills.Import.Part;
import org.peerlog.supply.bills.Provenance.Entry;

/**
 * What an import changes in {@code raw}.
 *
 * <p>Invariant: a part is raw because the files say so, or because a document that still has it
 * calls it empty. Generators call every leaf empty, so that word does not count for a component
 * that has a bill, or that the files list without calling it raw.
 */
final class RawParts {
  private static final String RAW = "raw";

  private final NewBills given;
  private final LineChanges lines;
  private final StoredFacts stored;
  private final Provenance provenance;
  private final Edits edits;
  private final Set<String> entering = new ChargedNames();
  private final Set<String> leaving = new ChargedNames();

  /** The raw parts of these products' earlier documents, if their statements were not recorded. */
  private final Set<String> unrecorded = new ChargedNames();

  private final List<String> contradicted = new ArrayList<>();
  private final List<String> withoutKnownSource = new ArrayList<>();

  RawParts(
      NewBills given, LineChanges lines, StoredFacts stored, Provenance provenance, Edits edits) {
    this.given = given;
    this.lines = lines;
    this.stored = stored;
    this.provenance = provenance;
    this.edits = edits;
  }

  void update(Import request, Remarks remarks) {
    Set<String> incomplete =
        request.parts().filter(Part::isIncomplete).map(Part::id).collect(toSet());
    given.products().stream()
        .filter(product -> !provenance.hasMark(product, HAS_STATEMENTS))
        .flatMap(provenance::entriesOfDocument)
        .filter(entry -> entry.isOfALine() && given.isOwn(entry.line()))
        .map(entry -> entry.line().part())
        .filter(id -> stored.lists(RAW, id) && provenance.isFromFiles(RAW, id))
        .filter(id -> !provenance.hasMark(id, RAW_BY_FILES))
        .forEach(unrecorded::add);
    given.own().forEach(id -> update(id, incomplete.contains(id)));
    Stream<String> calledEmpty =
        given.products().stream()
            .flatMap(provenance::entriesOfDocument)
            .filter(entry -> entry.says(EMPTY))
            .map(Entry::number);
    Stream.of(calledEmpty, lines.removed().map(Line::part), given.boughtNumbers().stream())
        .flatMap(ids -> ids)
        .filter(id -> !given.own().contains(id))
        .filter(
            id ->
                !provenance.isFromFiles(RAW, id)
                    || provenance.hasMark(id, EMPTY)
                    || mayBeFromADocument(id))
        .collect(toCollection(ChargedNames::new))
        .forEach(id -> update(id, /* isIncomplete= */ false));
    unrecorded.forEach(id -> provenance.set(id, RAW_IN_DOUBT, FILES, !leaving.contains(id)));
    given.products().forEach(id -> provenance.set(id, HAS_STATEMENTS, FILES, true));

    remarks.object(
        "The documents call the contents of these parts incomplete or unknown, but another source"
            + " calls them raw: %s. They would leave raw.",
        contradicted);
    remarks.object(
        "No document is known to call these parts empty, and nothing records whether your files"
            + " call them raw: %s. If either does, load those rows or import that document again."
            + " Otherwise they would leave raw.",
        withoutKnownSource.stream().map(id -> given.own().contains(id) ? id : remarks.quote(id)));
    remarks.note(
        "These go into raw, since the document states that they contain nothing: %s.", entering);
    remarks.note(
        "These leave raw: %s.",
        leaving.stream().map(id -> given.own().contains(id) ? id : remarks.quote(id)));
    remarks.note(
        "The document does not say what is in these parts of yours, so an audit will report them:"
            + " %s. Import or load a bill for each, or list it in raw if it has none.",
        given.own().stream().filter(id -> !isRawAfter(id) && !lines.hasBillAfter(id)));
  }

  private void update(String id, boolean isIncomplete) {
    boolean wasRaw = stored.lists(RAW, id);
    boolean hasBill = lines.hasBillAfter(id);
    Set<String> callers = hasBill ? Set.of() : callersAfter(id);
    boolean mayBeFromFiles = wasRaw && provenance.isFromFiles(RAW, id);
    boolean isInDoubt = mayBeFromFiles && mayBeFromADocument(id);
    boolean isRaw =
        wasRaw
            ? !callers.isEmpty() || (mayBeFromFiles && !isInDoubt) || isLeftOver(id)
            : callers.contains(id) || (!callers.isEmpty() && !isListedByFiles(id));
    provenance.retract(id, EMPTY);
    if (isRaw && isIncomplete && !hasBill) {
      contradicted.add(id);
      isRaw = false;
    } else {
      callers.forEach(product -> provenance.set(id, EMPTY, product, true));
      callers.stream()
          .filter(given.products()::contains)
          .forEach(product -> provenance.set(product, Provenance.STATES_CONTENTS, FILES, true));
    }
    if (isInDoubt) {
      provenance.set(id, RAW_IN_DOUBT, FILES, isRaw);
      if (!isRaw && !hasBill && !isIncomplete) {
        withoutKnownSource.add(id);
      }
    }
    if (isRaw == wasRaw) {
      return;
    }
    provenance.setFromFiles(RAW, id, !isRaw);
    if (isRaw) {
      entering.add(id);
      edits.add(RAW, Value.of(id));
    } else {
      leaving.add(id);
      edits.remove(RAW, Value.of(id));
    }
  }

  private boolean mayBeFromADocument(String id) {
    return unrecorded.contains(id) || provenance.hasMark(id, RAW_IN_DOUBT);
  }

  /** The products whose documents call a part empty, once the import is saved. */
  private Set<String> callersAfter(String id) {
    Set<String> callers = new HashSet<>(given.own().contains(id) ? given.giversOf(id) : Set.of());
    Set<String> earlier = provenance.whoSays(id, EMPTY).collect(toSet());
    if (earlier.contains(id) && !given.products().contains(id)) {
      callers.add(id);
    }
    if (!earlier.isEmpty()) {
      stored
          .usesOf(id)
          .filter(given::isOwn)
          .flatMap(line -> lines.keptSources(line).stream())
          .filter(earlier::contains)
          .forEach(callers::add);
    }
    return callers;
  }

  private boolean isListedByFiles(String id) {
    return given.isListed(id) && provenance.isFromFiles(Tables.USUAL.parts(), id);
  }

  /**
   * A part that nothing has stays in {@code part}, and would pass for a product if it were not raw.
   */
  private boolean isLeftOver(String id) {
    return !given.own().contains(id)
        && !given.boughtNumbers().contains(id)
        && stored.usesOf(id).noneMatch(line -> lines.stays(line) && given.leadsToBillHere(line));
  }

  boolean isRawAfter(String id) {
    return entering.contains(id) || (!leaving.contains(id) && stored.lists(RAW, id));
  }

  Stream<String> changed() {
    return Stream.concat(entering.stream(), leaving.stream());
  }
}
