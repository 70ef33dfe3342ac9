package org.peerlog.supply.bills;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.supply.bills.Import.Part;
import org.peerlog.supply.bills.Import.Product;
import org.peerlog.supply.feed.NearPrefixes;
import org.peerlog.supply.feed.Spelling;

/**
 * Objects to a part that is new to the peer, and is probably one that it knows under another name
 * or maker. The new one would have none of the other's findings.
 */
final class NewNumbers {
  private final Import request;
  private final NewBills given;
  private final StoredFacts stored;
  private final Remarks remarks;
  private final Revisions revisions = new Revisions();

  /** The new products, by each of their {@link Spelling#keys}. */
  private final Map<String, List<Product>> products = new HashMap<>();

  /** The components that name no maker, and that no stored line calls the peer's own. */
  private final Set<String> assumed;

  private final Set<String> renamedProducts = new ChargedNames();
  private final Set<String> renamedComponents = new ChargedNames();
  private final Set<String> bought = new ChargedNames();
  private String lastAssembly = "";
  private @Nullable NumbersInDocuments documents;

  NewNumbers(Import request, NewBills given, StoredFacts stored, Remarks remarks) {
    this.request = request;
    this.given = given;
    this.stored = stored;
    this.remarks = remarks;
    this.assumed =
        request
            .parts()
            .filter(Part::isMakerAssumed)
            .map(Part::id)
            .distinct()
            .filter(
                id -> !given.products().contains(id) && stored.usesOf(id).noneMatch(given::isOwn))
            .filter(
                id ->
                    !(given.isListed(id) && given.hasABillOfItsOwn(id))
                        || stored.usesOf(id).anyMatch(given::leadsToBillHere))
            .collect(toSet());
  }

  void check() {
    if (request.products().size() > 1
        || !stored.isEmpty(request.tables().links())
        || !stored.isEmpty(request.tables().parts())) {
      compareWithKnownNames();
    }
    remarks.object(
        Check.ASSEMBLIES,
        "These would be new products, and an audit by the stored number would still be of the old"
            + " bill: %s.",
        renamedProducts);
    remarks.object(
        Check.ASSEMBLIES,
        "These would be new parts, and would pass without what is in the stored ones: %s. Spell"
            + " them alike.",
        renamedComponents);
    remarks.object(
        Check.MAKERS,
        "These name no maker, so they would be your own, but you buy such a part: %s. Name their"
            + " makers.",
        bought);
  }

  private void compareWithKnownNames() {
    for (Product product : request.products()) {
      if (!stored.hasBill(product.id()) && !given.isListed(product.id())) {
        revisions.add(product.id(), product.name());
        revisions.prefixes.addSlips(product.name());
        for (String key : Spelling.keys(product.name())) {
          Fuel.spend(2, NewBills.SET_BYTES + 2L * key.length());
          products.computeIfAbsent(key, _ -> new ArrayList<>()).add(product);
        }
      }
    }
    Stream.concat(given.own().stream(), given.boughtNumbers().stream())
        .filter(id -> assumed.contains(id) || isNew(id))
        .forEach(id -> revisions.add(id, id));
    if (!revisions.isEmpty()) {
      String links = request.tables().links();
      NearPrefixes near = revisions.prefixes;
      stored.search(links, 0, near, assembly -> compareWithAssembly(assembly, remarks::quote));
      if (!assumed.isEmpty()) {
        stored.search(links, 1, near, this::compareWithUsesOf);
      }
      stored.search(request.tables().parts(), 0, near, this::compareWithListed);
      if (request.products().size() > 1) {
        // As if the other documents had come first.
        given.lines().forEach(this::compareWithGiven);
      }
    }
  }

  private boolean isNew(String id) {
    return !given.isListed(id)
        && !stored.hasBill(id)
        && (given.own().contains(id) || stored.usesOf(id).findAny().isEmpty());
  }

  private void compareWithGiven(Line line) {
    if (!line.assembly().equals(lastAssembly)) {
      lastAssembly = line.assembly();
      compareWithAssembly(lastAssembly, UnaryOperator.identity());
    }
    compareWithPurchase(line, UnaryOperator.identity());
  }

  private void compareWithUsesOf(String part) {
    if (revisions.ofOnePart(part).anyMatch(assumed::contains)) {
      stored.usesOf(part).forEach(line -> compareWithPurchase(line, remarks::quote));
    }
  }

  private void compareWithPurchase(Line line, UnaryOperator<String> quote) {
    if (!assumed.isEmpty() && !given.isOwn(line)) {
      revisions
          .ofOnePart(line.part())
          .filter(assumed::contains)
          .filter(id -> !documents().allBuy(id, line))
          .forEach(
              id ->
                  bought.add(
                      "%s beside %s"
                          .formatted(id, quote.apply(line.part() + " from " + line.supplier()))));
    }
  }

  private void compareWithAssembly(String known, UnaryOperator<String> quote) {
    if (!products.isEmpty() && !given.gives(known) && !given.own().contains(known)) {
      Stream.concat(revisions.ofOneProduct(known), oneSlipFrom(known))
          .filter(given.products()::contains)
          .forEach(id -> renamedProducts.add(beside(id, known)));
    }
    leavesLike(known).forEach(id -> renamedComponents.add(id + " beside " + quote.apply(known)));
  }

  private Stream<String> oneSlipFrom(String known) {
    return Spelling.keys(known).stream()
        .flatMap(key -> products.getOrDefault(key, List.of()).stream())
        .peek(_ -> Fuel.spend(1, 0))
        .filter(product -> Spelling.isOneSlipApart(product.name(), known))
        .map(Product::id);
  }

  /** A listed part with no bill is a finding, unless it is raw. */
  private void compareWithListed(String known) {
    leavesLike(known)
        .filter(id -> given.gives(id) && given.own().contains(id) && !stored.lists("raw", known))
        .forEach(id -> renamedComponents.add(beside(id, known)));
  }

  /** The new components that get no contents, and may be a stored part. */
  private Stream<String> leavesLike(String known) {
    return revisions
        .ofOnePart(known)
        .filter(id -> !id.equals(known) && !given.products().contains(id))
        .filter(id -> given.billAfter(id).findAny().isEmpty() && isNew(id))
        .filter(id -> !documents().allHave(id, known));
  }

  private NumbersInDocuments documents() {
    if (documents == null) {
      documents = new NumbersInDocuments(request);
    }
    return documents;
  }

  private String beside(String id, String known) {
    return "%s beside %s".formatted(id, remarks.quote(known));
  }
}
