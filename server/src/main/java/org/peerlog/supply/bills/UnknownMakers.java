package org.peerlog.supply.bills;

import static java.util.stream.Collectors.toCollection;
import static org.peerlog.supply.bills.Provenance.MAKER_UNKNOWN;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.supply.bills.Import.Part;
import org.peerlog.supply.bills.Import.Product;

/**
 * The parts whose maker a document leaves blank. They are stored as the peer's own, and are
 * findings for as long as their numbers have no bill and are not raw.
 *
 * <p>Invariant: no import ends that in silence, whichever document comes first.
 */
final class UnknownMakers {
  private final Import request;
  private final NewBills given;
  private final LineChanges lines;
  private final StoredFacts stored;
  private final Provenance provenance;
  private final Set<String> blank;

  UnknownMakers(
      Import request,
      NewBills given,
      LineChanges lines,
      StoredFacts stored,
      Provenance provenance) {
    this.request = request;
    this.given = given;
    this.lines = lines;
    this.stored = stored;
    this.provenance = provenance;
    this.blank =
        request
            .parts()
            .filter(Part::isMakerUnknown)
            .map(Part::id)
            .collect(toCollection(ChargedNames::new));
  }

  /**
   * @param raw null if the import leaves that relation alone
   */
  void update(@Nullable RawParts raw, Remarks remarks) {
    Stream<String> inNewLines =
        given
            .lines()
            .filter(line -> given.isOwn(line) && blank.contains(line.part()))
            .filter(line -> !isStoredInAnyQuantity(line) || !couldPassBefore(line.part()))
            .map(Line::part);
    Stream<String> inStoredLines =
        given.own().stream().filter(id -> isBlankInAKeptLine(id) && !couldPassBefore(id));
    remarks.object(
        Check.MAKERS,
        "The maker of these is blank or NOASSERTION in a document, and they could pass as your own"
            + " parts with those numbers: %s. Name their makers in every document.",
        Stream.concat(inNewLines, inStoredLines)
            .filter(id -> lines.hasBillAfter(id) || (raw != null && raw.isRawAfter(id))));
    request.products().forEach(this::recordStatements);
  }

  private boolean isStoredInAnyQuantity(Line line) {
    return stored
        .rows(request.tables().links(), Arrays.copyOf(stored.row(line), 3))
        .findAny()
        .isPresent();
  }

  private boolean couldPassBefore(String id) {
    return stored.hasBill(id) || stored.lists("raw", id);
  }

  private boolean isBlankInAKeptLine(String id) {
    return provenance.whoSays(id, MAKER_UNKNOWN).anyMatch(product -> keepsALine(product, id));
  }

  /** An assembly that its document now only names keeps its lines, and their blanks. */
  private boolean keepsALine(String product, String id) {
    return stored
        .usesOf(id)
        .filter(given::isOwn)
        .anyMatch(line -> lines.keptSources(line).contains(product));
  }

  private void recordStatements(Product product) {
    provenance
        .entriesOfDocument(product.id())
        .filter(entry -> entry.says(MAKER_UNKNOWN) && !keepsALine(product.id(), entry.number()))
        .forEach(entry -> provenance.set(entry.number(), MAKER_UNKNOWN, product.id(), false));
    product.parts().stream()
        .filter(Part::isMakerUnknown)
        .forEach(part -> provenance.set(part.id(), MAKER_UNKNOWN, product.id(), true));
  }
}
