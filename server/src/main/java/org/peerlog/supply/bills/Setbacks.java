package org.peerlog.supply.bills;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.bills.Import.Product;
import org.peerlog.supply.bills.Provenance.Entry;

/**
 * Objects to a document that looks like a mistake beside the one that it replaces: it is or may be
 * older, or is much shorter. Either could take away the very line that makes an audit fail.
 */
final class Setbacks {
  private static final int ENTRY_BYTES = 128;

  private final Import request;
  private final LineChanges lines;
  private final StoredFacts stored;
  private final Provenance provenance;

  Setbacks(Import request, LineChanges lines, StoredFacts stored, Provenance provenance) {
    this.request = request;
    this.lines = lines;
    this.stored = stored;
    this.provenance = provenance;
  }

  /** Also records the documents' editions. */
  void checkEditions(Remarks remarks) {
    Map<String, Edition> newest = new HashMap<>();
    List<String> older = new ArrayList<>();
    List<String> ageless = new ArrayList<>();
    List<String> returning = new ArrayList<>();
    Map<String, FormerDocuments> documents = new HashMap<>();
    for (Product product : request.products()) {
      Fuel.spend(1, 2 * ENTRY_BYTES);
      Edition given = product.edition();
      Edition last = provenance.editionOf(product.id());
      if (given.isOlderThan(last)) {
        older.add("%s (%s, after %s)".formatted(product.id(), given, remarks.quote(last)));
      }
      FormerDocuments former = provenance.formerDocumentsOf(product.id());
      if (given.created() == null && !given.isOlderThan(last) && !last.isOlderThan(given)) {
        if (former.includesBeforeTheLast(product)) {
          returning.add(product.id());
        } else if (last.created() != null && !former.endsWithoutATime()) {
          ageless.add(product.id());
        }
      }
      documents.put(product.id(), former.followedBy(product));
      newest.merge(product.id(), given, (a, b) -> b.isOlderThan(a) ? a.over(b) : b.over(a));
    }
    newest.forEach(
        (id, edition) -> provenance.setEdition(id, edition.over(provenance.editionOf(id))));
    remarks.object(
        "These products' documents are older than those imported before: %s. Import the latest.",
        older);
    documents.forEach(provenance::setFormerDocuments);
    remarks.object(
        "These products' documents were imported before, and others have followed them: %s. Import"
            + " the latest.",
        returning);
    remarks.object(
        "These products' documents have no time in the form 2026-01-31T12:00:00Z, so they may be"
            + " older than those imported before: %s. Give them one.",
        ageless);
  }

  void checkLengths(Remarks remarks) {
    if (!lines.shortened().isEmpty() || !lines.dropped().isEmpty()) {
      remarks.objectToRemovals(
          request.allowsRemovals(),
          "These products would lose much of their bills, as if the export were cut or filtered:"
              + " %s.",
          request.products().stream().flatMap(product -> shrinkage(product, remarks)));
    }
  }

  /** A line that takes another's place makes up for it, so a revision may change every line. */
  private Stream<String> shrinkage(Product product, Remarks remarks) {
    long before = linesBefore(product.id()).count();
    long lost = linesBefore(product.id()).filter(line -> !lines.stays(line)).count();
    if (!isMuch(lost, before)) {
      return Stream.empty();
    }
    Set<Line> gained =
        product.parts().stream()
            .flatMap(part -> Stream.ofNullable(part.bill()).flatMap(List::stream))
            .filter(line -> !stored.has(line))
            .peek(_ -> Fuel.spend(1, ENTRY_BYTES))
            .collect(toCollection(HashSet::new));
    long after = before - lost + gained.size();
    return isMuch(before - after, before)
        ? Stream.of(
            "%s (%s)"
                .formatted(
                    product.id(), remarks.quote("from %d lines to %d".formatted(before, after))))
        : Stream.empty();
  }

  private static boolean isMuch(long lost, long before) {
    return (lost >= 10 && 10 * lost > before) || (lost >= 5 && 5 * lost > 4 * before);
  }

  /** The product's own bill, and what its last document gave below that. */
  private Stream<Line> linesBefore(String product) {
    return Stream.concat(
        stored.billOf(product),
        provenance
            .entriesOfDocument(product)
            .filter(entry -> entry.isOfALine() && !entry.isOwnDocument())
            .map(Entry::line));
  }
}
