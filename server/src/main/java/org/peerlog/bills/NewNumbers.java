package org.peerlog.bills;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.bills.Import.Part;
import org.peerlog.bills.Import.Product;
import org.peerlog.client.Check;
import org.peerlog.feed.Spelling;
import org.peerlog.memory.Fuel;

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
    if (!stored.isEmpty(request.tables().links()) || !stored.isEmpty(request.tables().parts())) {
      compareWithStoredNames();
    }
    compareWithOtherDocuments();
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

  /** It takes one pass over the peer's bills and parts, and none if no number is new. */
  private void compareWithStoredNames() {
    for (Product product : request.products()) {
      if (!stored.hasBill(product.id()) && !given.isListed(product.id())) {
        revisions.add(product.id(), product.name());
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
      stored.rows(request.tables().links()).map(stored::line).forEach(this::compareWith);
      stored.rows(request.tables().parts()).forEach(row -> compareWithListed(row[0].toString()));
    }
  }

  private boolean isNew(String id) {
    return !given.isListed(id)
        && !stored.hasBill(id)
        && (given.own().contains(id) || stored.usesOf(id).findAny().isEmpty());
  }

  private void compareWith(Line line) {
    if (!line.assembly().equals(lastAssembly)) {
      lastAssembly = line.assembly();
      compareWithAssembly(lastAssembly);
    }
    if (!assumed.isEmpty() && !given.isOwn(line)) {
      revisions
          .ofOnePart(line.part())
          .filter(assumed::contains)
          .forEach(
              id ->
                  bought.add(
                      "%s beside %s"
                          .formatted(id, remarks.quote(line.part() + " from " + line.supplier()))));
    }
  }

  private void compareWithAssembly(String known) {
    if (!products.isEmpty() && !given.gives(known) && !given.own().contains(known)) {
      Stream.concat(revisions.ofOneProduct(known), oneSlipFrom(known))
          .filter(given.products()::contains)
          .forEach(id -> renamedProducts.add(beside(id, known)));
    }
    leavesLike(known).forEach(id -> renamedComponents.add(beside(id, known)));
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
        .filter(id -> given.billAfter(id).findAny().isEmpty() && isNew(id));
  }

  /** As if they had been imported first. Within one document, two components are two parts. */
  private void compareWithOtherDocuments() {
    Map<String, String> suppliers = new HashMap<>();
    request
        .products()
        .forEach(
            product ->
                purchases(product).forEach(line -> suppliers.put(line.part(), line.supplier())));
    for (Product product : request.products()) {
      Set<String> boughtHere = purchases(product).map(Line::part).collect(toSet());
      for (Part part : product.parts()) {
        if (part.isMakerAssumed()
            && !boughtHere.contains(part.id())
            && suppliers.get(part.id()) instanceof String supplier) {
          bought.add("%1$s beside %1$s from %2$s".formatted(part.id(), supplier));
        }
      }
    }
  }

  private Stream<Line> purchases(Product product) {
    return product.parts().stream()
        .flatMap(part -> Stream.ofNullable(part.bill()))
        .flatMap(bill -> bill.stream())
        .filter(line -> !given.isOwn(line) && assumed.contains(line.part()));
  }

  private String beside(String id, String known) {
    return "%s beside %s".formatted(id, remarks.quote(known));
  }
}
