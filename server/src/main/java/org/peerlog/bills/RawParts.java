package org.peerlog.bills;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;
import static org.peerlog.bills.Provenance.EMPTY;
import static org.peerlog.bills.Provenance.FILES;
import static org.peerlog.bills.Provenance.HAS_STATEMENTS;
import static org.peerlog.bills.Provenance.RAW_IN_DOUBT;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.bills.Import.Part;
import org.peerlog.bills.Provenance.Entry;
import org.peerlog.value.Value;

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
                    || provenance.whoSays(id, EMPTY).findAny().isPresent())
        .collect(toCollection(ChargedNames::new))
        .forEach(id -> update(id, /* isIncomplete= */ false));
    given.products().forEach(id -> provenance.set(id, HAS_STATEMENTS, FILES, true));

    remarks.object(
        "The documents call the contents of these parts incomplete or unknown, but another source"
            + " calls them raw: %s. They would leave raw.",
        contradicted);
    remarks.object(
        "No document calls these parts empty any more, and nothing records whether your files call"
            + " them raw: %s. If they do, load those rows again. Otherwise they would leave raw.",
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
    boolean isInDoubt = mayBeFromFiles && mayBeFromADocument(id, callers);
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

  /** Whether a document that calls a raw part empty had it before its statements were recorded. */
  private boolean mayBeFromADocument(String id, Set<String> callers) {
    Set<String> unrecorded =
        callers.stream().filter(product -> !hasMark(product, HAS_STATEMENTS)).collect(toSet());
    return hasMark(id, RAW_IN_DOUBT)
        || (!unrecorded.isEmpty()
            && stored
                .usesOf(id)
                .filter(given::isOwn)
                .flatMap(line -> provenance.sourcesOf(line).stream())
                .anyMatch(unrecorded::contains));
  }

  private boolean hasMark(String number, String mark) {
    return provenance.whoSays(number, mark).findAny().isPresent();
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
