package org.peerlog.supply.bills;

import java.util.ArrayDeque;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the products that an import would change although its documents do not describe them. A
 * peer keeps no revisions, so a component's new bill may be untrue of the others that have it.
 */
final class OtherProducts {
  private final NewBills given;
  private final LineChanges lines;
  private final StoredFacts stored;

  OtherProducts(NewBills given, LineChanges lines, StoredFacts stored) {
    this.given = given;
    this.lines = lines;
    this.stored = stored;
  }

  void check(RawParts raw, Remarks remarks) {
    Set<String> changed = new ChargedNames();
    Stream.concat(given.bills().keySet().stream().filter(given::changesBillOf), raw.changed())
        .filter(id -> stored.hasBill(id) || stored.usesOf(id).findAny().isPresent())
        .forEach(changed::add);
    // To list a part is to put it under the site's certificate.
    given.own().stream()
        .filter(id -> !given.isListed(id) && stored.usesOf(id).anyMatch(given::isOwn))
        .forEach(changed::add);
    // The first line that buys such a number makes the peer's own part a finding in every audit.
    given.boughtNumbers().stream()
        .filter(
            id ->
                given.isListed(id)
                    && stored.usesOf(id).noneMatch(line -> given.isOutside(line.supplier())))
        .forEach(changed::add);
    changed.removeAll(given.products());
    Set<String> others = undescribedHolders(changed);
    if (others.isEmpty()) {
      return;
    }
    remarks.object(
        "These parts get another bill, enter part, enter or leave raw, or are yours and would count"
            + " as bought from a non-member: %s.",
        changed.stream()
            .map(
                id ->
                    given.own().contains(id) || given.boughtNumbers().contains(id)
                        ? id
                        : remarks.quote(id)));
    remarks.object(
        "That changes these too, which the documents do not describe: %s. If the parts differ"
            + " between products, give them different names. If not, import all of those products'"
            + " documents together.",
        others.stream().sorted().map(remarks::quote));
  }

  /**
   * What is or holds one of the changed parts, at any depth, and is not in the documents' products.
   * Whatever holds one of those products is meant to change with it.
   */
  private Set<String> undescribedHolders(Set<String> changed) {
    Set<String> holders = new ChargedNames();
    holders.addAll(changed);
    var next = new ArrayDeque<>(changed);
    while (next.poll() instanceof String id) {
      if (!given.products().contains(id)) {
        stored
            .usesOf(id)
            .filter(line -> lines.stays(line) && given.leadsToBillHere(line))
            .map(Line::assembly)
            .filter(holders::add)
            .forEach(next::add);
      }
    }
    Stream.concat(
            given.own().stream(),
            given.boughtNumbers().stream().filter(id -> given.gives(id) || !given.isListed(id)))
        .filter(holders::remove)
        .forEach(next::add);
    while (next.poll() instanceof String id) {
      if (!given.gives(id)) {
        stored
            .billOf(id)
            .filter(given::leadsToBillHere)
            .map(Line::part)
            .filter(holders::remove)
            .forEach(next::add);
      }
    }
    return holders;
  }
}
