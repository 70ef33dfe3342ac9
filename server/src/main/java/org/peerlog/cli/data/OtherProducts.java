package org.peerlog.cli.data;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the products that an import would change although its documents do not describe them. A
 * peer keeps no revisions, so a component's new bill may be untrue of the others that have it.
 */
final class OtherProducts {
  private static final int PART = 1;
  private static final int SUPPLIER = 2;

  private final StoredFacts stored;
  private final String linkRelation;
  private final String owner;
  private final Predicate<String> isMember;

  OtherProducts(StoredFacts stored, String linkRelation, String owner, Predicate<String> isMember) {
    this.stored = stored;
    this.linkRelation = linkRelation;
    this.owner = owner;
    this.isMember = isMember;
  }

  /** The assemblies that have a stored bill, and would get another. */
  static Set<String> replaced(
      Map<String, List<List<Object>>> earlier, Map<String, List<List<String>>> bills) {
    Set<String> replaced = new HashSet<>();
    earlier.forEach(
        (id, rows) -> {
          Set<List<String>> before = rows.stream().map(SharedNumbers::texts).collect(toSet());
          if (!before.equals(Set.copyOf(bills.getOrDefault(id, List.of())))) {
            replaced.add(id);
          }
        });
    return replaced;
  }

  /** Those of the numbers that some stored line has. */
  Set<String> inUse(Set<String> numbers) throws IOException {
    return stored.withValueIn(linkRelation, PART, numbers).keySet();
  }

  /**
   * Those of the peer's own numbers that no line buys from a non-member yet. The first line that
   * does makes the peer's own part a finding in every audit.
   */
  Set<String> notYetBought(Set<String> numbers) throws IOException {
    Set<String> rest = new HashSet<>(numbers);
    stored
        .withValueIn(linkRelation, PART, numbers)
        .forEach(
            (id, lines) -> {
              if (lines.stream().anyMatch(line -> !isMember.test(line.get(SUPPLIER).toString()))) {
                rest.remove(id);
              }
            });
    return rest;
  }

  /**
   * What is or holds one of the changed parts, at any depth, and is not in the documents' products.
   * Whatever holds one of those products is meant to change with it.
   *
   * @param described the parts that the documents put in their products
   * @param withNewBills the assemblies whose stored lines no longer say what is in a product
   */
  SortedSet<String> changedWith(
      Set<String> changed, Set<String> products, Set<String> described, Set<String> withNewBills)
      throws IOException {
    SortedSet<String> holders = new TreeSet<>(changed);
    Map<String, List<String>> contents = new HashMap<>();
    List<String> level = new ArrayList<>(changed);
    while (!level.isEmpty()) {
      level.removeAll(products);
      var users = stored.withValueIn(linkRelation, PART, level);
      level = new ArrayList<>();
      for (List<Object> line : users.values().stream().flatMap(List::stream).toList()) {
        String assembly = line.getFirst().toString();
        String supplier = line.get(SUPPLIER).toString();
        if (supplier.equals(owner) || !isMember.test(supplier)) {
          contents.computeIfAbsent(assembly, _ -> new ArrayList<>()).add(line.get(PART).toString());
          if (holders.add(assembly)) {
            level.add(assembly);
          }
        }
      }
    }
    var inProducts = new ArrayDeque<>(described);
    while (inProducts.poll() instanceof String id) {
      if (holders.remove(id) && !withNewBills.contains(id)) {
        inProducts.addAll(contents.getOrDefault(id, List.of()));
      }
    }
    return holders;
  }
}
