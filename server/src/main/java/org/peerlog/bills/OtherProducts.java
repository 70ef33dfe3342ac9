package org.peerlog.bills;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the products that an import would change although its documents do not describe them. A
 * peer keeps no revisions, so a component's new bill may be untrue of the others that have it.
 */
final class OtherProducts {
  private OtherProducts() {}

  static void check(NewBills given, StoredFacts stored, boolean hasRaw, Remarks remarks) {
    Set<String> changed = new TreeSet<>();
    for (String id : given.bills().keySet()) {
      if ((given.changesBillOf(id) || (hasRaw && stored.lists("raw", id) != given.isRaw(id)))
          && !(stored.billOf(id).isEmpty() && stored.usesOf(id).isEmpty())) {
        changed.add(id);
      }
    }
    // The first line that buys such a number makes the peer's own part a finding in every audit.
    for (String id : given.nonMembersByNumber().keySet()) {
      if (given.isListed(id)
          && stored.usesOf(id).stream().noneMatch(line -> given.isOutside(line.supplier()))) {
        changed.add(id);
      }
    }
    changed.removeAll(given.products());
    Set<String> others = undescribedHolders(changed, given, stored);
    remarks.object(
        "These parts get another bill, or are yours and would count as bought from a non-member:"
            + " %s.",
        others.isEmpty() ? Set.of() : changed);
    remarks.object(
        "That changes these too, which the documents do not describe: %s. If the parts differ"
            + " between products, give them different names. If not, import all of those products'"
            + " documents together.",
        others);
  }

  /**
   * What is or holds one of the changed parts, at any depth, and is not in the documents' products.
   * Whatever holds one of those products is meant to change with it.
   */
  private static Set<String> undescribedHolders(
      Set<String> changed, NewBills given, StoredFacts stored) {
    Set<String> holders = new TreeSet<>(changed);
    Map<String, List<String>> contents = new HashMap<>();
    var next = new ArrayDeque<>(changed);
    while (next.poll() instanceof String id) {
      for (Line line : given.products().contains(id) ? List.<Line>of() : stored.usesOf(id)) {
        if (given.leadsToBillHere(line)) {
          contents.computeIfAbsent(line.assembly(), _ -> new ArrayList<>()).add(id);
          if (holders.add(line.assembly())) {
            next.add(line.assembly());
          }
        }
      }
    }
    next.addAll(given.own());
    given.nonMembersByNumber().keySet().stream()
        .filter(id -> !given.isListed(id))
        .forEach(next::add);
    while (next.poll() instanceof String id) {
      if (holders.remove(id) && !given.gives(id)) {
        next.addAll(contents.getOrDefault(id, List.of()));
      }
    }
    return holders;
  }
}
