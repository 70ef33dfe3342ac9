package org.peerlog.cli.monitor;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * What Acme's products are really made of, and how much of that its members have written down. Only
 * the mill's ores have defects. A line names a part of a later tier, and a part's name has its
 * tier.
 */
final class World {
  static final List<String> MEMBERS = List.of("acme", "gears", "pins", "mill");
  private static final List<List<String>> TIERS =
      List.of(
          List.of("0door", "0hatch", "0spare"),
          List.of("1box", "1pump"),
          List.of("2pin", "2bolt"),
          List.of("3ore", "3zinc", "3tin"));
  private static final List<String> DEFECTS = List.of("audit", "recall", "screen");

  /** A defect, and the parts from a product down to the one that has it. */
  record Way(String defect, List<String> parts) {
    Use use() {
      return new Use(defect, parts.getLast(), parts.getFirst());
    }
  }

  record Use(String defect, String ore, String product) {}

  private final SplittableRandom random;

  // What is so.
  private final Map<String, Set<String>> bills = new TreeMap<>();
  private final Set<List<String>> defects = new HashSet<>();
  private boolean hasFleet;
  private boolean sellsSpare = true;

  // What hides some of it.
  private final Set<String> lostBills = new HashSet<>();
  private final Set<List<String>> viaBroker = new HashSet<>();
  private final Set<String> onOldRules = new HashSet<>();
  private String down = "";

  // What changes nothing.
  private final Set<String> withTape = new TreeSet<>();
  private String lead = "lead";

  World(long seed) {
    random = new SplittableRandom(seed);
    for (int tier = 0; tier < 3; tier++) {
      for (String part : TIERS.get(tier)) {
        bills.put(part, new TreeSet<>(List.of(any(TIERS.get(tier + 1)), below(part))));
      }
    }
    DEFECTS.forEach(defect -> defects.add(List.of(defect, any(TIERS.getLast()))));
  }

  /** Makes one change, and says which. */
  String change() {
    String assembly = any(List.copyOf(bills.keySet()));
    String bought = any(List.of("1box", "1pump", "2pin", "2bolt"));
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> "redesign " + assembly + " as " + redesign(assembly);
      case 3, 4, 5 -> "defects " + toggle(defects, List.of(any(DEFECTS), any(TIERS.getLast())));
      case 6, 7 -> "lost bills " + toggle(lostBills, bought);
      case 8 -> "via a broker " + moveToBroker(makerOf(assembly), bought);
      case 9 -> "old rules " + toggle(onOldRules, any(MEMBERS.subList(1, 4)));
      case 10 -> "tape " + toggle(withTape, assembly);
      case 11 -> {
        hasFleet = !hasFleet;
        yield "fleet " + hasFleet;
      }
      case 12 -> {
        sellsSpare = !sellsSpare;
        yield "spare " + sellsSpare;
      }
      case 13 -> {
        lead = any(List.of("lead", "LEAD", " Lead"));
        yield "spelling " + lead;
      }
      default -> {
        showAll();
        yield "all is shown";
      }
    };
  }

  private Set<String> redesign(String assembly) {
    Set<String> bill = billOf(assembly);
    bill.remove(any(List.copyOf(bill)));
    do {
      bill.add(below(assembly));
    } while (random.nextInt(3) == 0);
    viaBroker.removeIf(line -> !billOf(line.getFirst()).contains(line.getLast()));
    return bill;
  }

  private Set<List<String>> moveToBroker(String buyer, String part) {
    bills.forEach(
        (assembly, lines) -> {
          if (makerOf(assembly).equals(buyer) && lines.contains(part) && random.nextBoolean()) {
            viaBroker.add(List.of(assembly, part));
          }
        });
    return viaBroker;
  }

  private Set<String> billOf(String part) {
    return bills.getOrDefault(part, Set.of());
  }

  void showAll() {
    lostBills.clear();
    viaBroker.clear();
    onOldRules.clear();
  }

  String drawOutage(boolean mayFail) {
    down = mayFail && random.nextInt(6) == 0 ? any(MEMBERS.subList(1, 4)) : "";
    return down;
  }

  boolean isDown(String member) {
    return down.equals(member);
  }

  boolean isOnOldRules(String member) {
    return onOldRules.contains(member);
  }

  Set<Way> trueWays() {
    return ways(_ -> true);
  }

  /** Those that anyone could read from what the members have written, and can be asked for. */
  Set<Way> visibleWays() {
    return ways(
        way -> {
          List<String> parts = way.parts;
          for (int i = 1; i < parts.size(); i++) {
            if (lostBills.contains(parts.get(i - 1))
                || viaBroker.contains(parts.subList(i - 1, i + 1))
                || isDown(makerOf(parts.get(i)))) {
              return false;
            }
          }
          return way.defect.equals("audit") || !isOnOldRules("mill");
        });
  }

  boolean hidesNothing() {
    return lostBills.isEmpty() && viaBroker.isEmpty() && onOldRules.isEmpty();
  }

  /** Recalls start from what was shipped, and the others from what is sold. */
  private Set<Way> ways(Predicate<Way> isWanted) {
    Set<Way> ways = new HashSet<>();
    for (String defect : DEFECTS) {
      for (String top : TIERS.getFirst()) {
        if (defect.equals("recall") || sellsSpare || !top.equals("0spare")) {
          descend(defect, List.of(top), ways);
        }
      }
    }
    ways.removeIf(isWanted.negate());
    return ways;
  }

  private void descend(String defect, List<String> parts, Set<Way> ways) {
    if (defects.contains(List.of(defect, parts.getLast()))) {
      ways.add(new Way(defect, parts));
    }
    for (String part : billOf(parts.getLast())) {
      List<String> longer = new ArrayList<>(parts);
      longer.add(part);
      descend(defect, longer, ways);
    }
  }

  /** The fleet is only the door under another name. */
  static String productIn(String words) {
    return words.split(" ", -1)[0].replace("fleet", "0door");
  }

  String factsOf(String member) {
    var facts = new StringBuilder("outside(broker). outside(tesa).");
    boolean isMill = member.equals("mill");
    for (String holder : isMill ? List.<String>of() : List.of(member, "broker", "tesa")) {
      facts.append(
          "site_certificate(%s, \"AS9100\", n, i, 2020-01-01, 2099-01-01).".formatted(holder));
    }
    boolean traces = !isOnOldRules(member);
    if (traces) {
      for (String maker : List.of(member, "broker", "tesa")) {
        facts.append("declaration(\"*\", %s, svhc, none, 2099-01-01, d).".formatted(maker));
      }
    }
    for (String part : TIERS.get(MEMBERS.indexOf(member))) {
      facts.append("part(\"%s\").".formatted(part));
      if (isMill) {
        facts.append(factsOfOre(part, traces));
      } else if (!lostBills.contains(part)) {
        for (String line : billOf(part)) {
          String supplier = viaBroker.contains(List.of(part, line)) ? "broker" : makerOf(line);
          facts.append("bom(\"%s\", \"%s\", %s, 1).".formatted(part, line, supplier));
        }
        if (withTape.contains(part)) {
          facts.append("bom(\"%s\", tape, tesa, 1).".formatted(part));
        }
      }
    }
    return member.equals("acme") ? facts + factsOfAcme() : facts.toString();
  }

  private String factsOfOre(String ore, boolean traces) {
    String until = defects.contains(List.of("audit", ore)) ? "2020-01-01" : "2099-01-01";
    String facts = "raw(ORE). certificate(ORE, \"AS9100\", %s, 2019-01-01).".formatted(until);
    if (traces && defects.contains(List.of("recall", ore))) {
      facts += "notice(n1, ORE, mill, \"*\", dross, 2020-01-01).";
    }
    if (traces && defects.contains(List.of("screen", ore))) {
      facts += "declaration(ORE, mill, svhc, \"%s\", 2099-01-01, d).".formatted(lead);
    }
    return facts.replace("ORE", '"' + ore + '"');
  }

  private String factsOfAcme() {
    var facts = new StringBuilder("restricted(svhc, lead, reach). product(\"0hatch\").");
    TIERS
        .getFirst()
        .forEach(part -> facts.append("shipment(\"%s\", s1, air, 2020-01-01).".formatted(part)));
    facts.append(sellsSpare ? "product(\"0spare\")." : "");
    return facts
        + (hasFleet
            ? "part(fleet). product(fleet). bom(fleet, \"0door\", acme, 1)."
            : "product(\"0door\").");
  }

  private static String makerOf(String part) {
    return MEMBERS.get(part.charAt(0) - '0');
  }

  private String below(String part) {
    return any(TIERS.get(random.nextInt(part.charAt(0) - '0' + 1, TIERS.size())));
  }

  private <T> T any(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }

  private static <T> Set<T> toggle(Set<T> set, T each) {
    if (!set.remove(each)) {
      set.add(each);
    }
    return set;
  }
}
