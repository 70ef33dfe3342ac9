package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Random bills with loops and scoped waivers, and each product's result by a plain search, with no
 * code of the forms. Member a asks, and all that it makes are its products.
 */
final class ProductsModel {
  private static final List<String> MEMBERS = List.of("a", "b", "c", "d", "e");
  private static final int PARTS_EACH = 6;

  private record Part(String name, String maker) {}

  private record Waiver(Part part, String product, String reasons) {}

  final Set<String> silent = new TreeSet<>();
  private final Map<Part, Set<Part>> bills = new LinkedHashMap<>();
  private final Set<Part> uncertified = new LinkedHashSet<>();
  private final List<Waiver> waivers = new ArrayList<>();

  /** Their own rule for `source` adds nothing, but makes their dossiers sparse. */
  private final Set<String> withOwnRules = new TreeSet<>();

  ProductsModel(SplittableRandom random) {
    List<Part> all =
        MEMBERS.stream()
            .flatMap(
                maker -> IntStream.range(0, PARTS_EACH).mapToObj(n -> new Part("p" + n, maker)))
            .toList();
    for (Part part : all) {
      bills.put(part, new LinkedHashSet<>());
      int lines = part.maker.equals("a") ? random.nextInt(1, 3) : random.nextInt(-1, 3);
      for (int line = 0; line < lines; line++) {
        // A neighbour often closes a short loop.
        int near = Math.floorMod(all.indexOf(part) + random.nextInt(-1, 2), all.size());
        billOf(part).add(all.get(random.nextInt(3) == 0 ? near : random.nextInt(all.size())));
      }
      billOf(part).remove(part);
      if (random.nextInt(5) == 0) {
        uncertified.add(part);
      }
      if (random.nextBoolean()) {
        String product = random.nextInt(3) == 0 ? "" : "p" + random.nextInt(PARTS_EACH);
        String reasons = random.nextBoolean() ? "" : "no_certificate loop unknown_contents";
        waivers.add(new Waiver(part, product, reasons));
      }
    }
    for (int i = random.nextInt(1, 3); i > 0; i--) {
      silent.add(MEMBERS.get(random.nextInt(1, MEMBERS.size())));
    }
    MEMBERS.stream().filter(_ -> random.nextInt(4) == 0).forEach(withOwnRules::add);
  }

  String[] rules() {
    return MEMBERS.stream().map(this::rulesOf).toArray(String[]::new);
  }

  private String rulesOf(String member) {
    var text = new StringBuilder(Forms.RULES);
    text.append(withOwnRules.contains(member) ? "source(unused, spare, self)." : "");
    for (Part part : partsOf(member)) {
      text.append(
          uncertified.contains(part) ? "part(%s).".formatted(part.name) : Forms.made(part.name));
      text.append(billOf(part).isEmpty() ? "raw(%s).".formatted(part.name) : "");
      text.append("product(%s).".formatted(part.name));
      billOf(part)
          .forEach(
              each ->
                  text.append("bom(%s, %s, %s, 1).".formatted(part.name, each.name, each.maker)));
    }
    for (Waiver each : member.equals("a") ? waivers : List.<Waiver>of()) {
      text.append(
          "waiver(%s, %s, why, who, 2030-01-01, \"%s\", \"%s\")."
              .formatted(each.part.name, each.part.maker, each.product, each.reasons));
    }
    return text.toString();
  }

  /** Each product's row, with bars between its columns. */
  List<String> results(Set<String> missing) {
    return partsOf("a").stream().map(product -> result(product, missing)).toList();
  }

  private String result(Part product, Set<String> missing) {
    var waitingFor = new TreeSet<String>();
    int findings = 0;
    for (Part part : reach(product, missing)) {
      if (missing.contains(part.maker)) {
        waitingFor.add(part.maker);
      } else if (fails(part, product, missing)) {
        findings++;
      }
    }
    String result = findings > 0 ? "fail" : waitingFor.isEmpty() ? "pass" : "unknown";
    return "%s|%s|%d|%s".formatted(product.name, result, findings, String.join(", ", waitingFor));
  }

  /** A part that leads to a missing peer may yet lead to something raw. */
  private boolean fails(Part part, Part product, Set<String> missing) {
    boolean leadsNowhere =
        !part.equals(product)
            && reach(part, missing).stream()
                .noneMatch(each -> billOf(each).isEmpty() || missing.contains(each.maker));
    return (leadsNowhere || uncertified.contains(part))
        && waivers.stream()
            .noneMatch(
                each ->
                    each.part.equals(part)
                        && (each.product.isEmpty() || each.product.equals(product.name))
                        && !(each.reasons.isEmpty() && leadsNowhere));
  }

  /** With the start itself. */
  private Set<Part> reach(Part start, Set<String> missing) {
    var found = new LinkedHashSet<Part>();
    for (var open = new ArrayList<>(List.of(start)); !open.isEmpty(); ) {
      Part part = open.removeLast();
      if (found.add(part) && !missing.contains(part.maker)) {
        open.addAll(billOf(part));
      }
    }
    return found;
  }

  private List<Part> partsOf(String member) {
    return bills.keySet().stream().filter(part -> part.maker.equals(member)).toList();
  }

  private Set<Part> billOf(Part part) {
    return requireNonNull(bills.get(part));
  }
}
