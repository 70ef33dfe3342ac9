package org.peerlog.supply.trace;

import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Recalls and screening as the manual words them, over everyone's facts in one place. */
final class PlainModel {
  private final Map<String, Map<String, Set<List<String>>>> facts;
  private final Set<String> unreadable;
  private final Set<String> notUpgraded;
  private final String asker;
  private final String today;

  /**
   * @param maker as the bill names it
   * @param host the member that answers for it
   * @param buyer the member through which it is reached
   */
  private record Lot(String part, String lot, String maker, String host, String buyer) {}

  /** Each value's count of parts, and each finding's products. */
  record Screening(Map<String, Long> values, Map<List<String>, Set<String>> products) {}

  /**
   * @param facts by member and table
   */
  PlainModel(
      Map<String, Map<String, Set<List<String>>>> facts,
      Set<String> unreadable,
      Set<String> notUpgraded,
      String asker,
      LocalDate today) {
    this.facts = facts;
    this.unreadable = unreadable;
    this.notUpgraded = notUpgraded;
    this.asker = asker;
    this.today = today.toString();
  }

  static String key(String text) {
    return text.strip().toUpperCase(Locale.ROOT);
  }

  private boolean isRead(String member) {
    return facts.containsKey(member) && !unreadable.contains(member);
  }

  private List<List<String>> rows(String member, String table, String... first) {
    return isRead(member)
        ? facts.getOrDefault(member, Map.of()).getOrDefault(table, Set.of()).stream()
            .filter(row -> row.subList(0, first.length).equals(List.of(first)))
            .toList()
        : List.of();
  }

  private Lot bought(String buyer, String part, String lot, String maker) {
    return new Lot(
        part, key(lot), maker, rows(buyer, "outside", maker).isEmpty() ? maker : buyer, buyer);
  }

  private List<Lot> lines(String part, String host) {
    return rows(host, "bom", part).stream()
        .map(line -> bought(host, line.get(1), "*", line.get(2)))
        .toList();
  }

  private List<Lot> inside(Lot lot) {
    List<List<String>> ever = rows(lot.host, "lot_input", lot.part);
    List<List<String>> own = ever.stream().filter(row -> key(row.get(1)).equals(lot.lot)).toList();
    List<Lot> inside = new ArrayList<>();
    for (List<String> input : own.isEmpty() ? ever : own) {
      inside.add(bought(lot.host, input.get(2), own.isEmpty() ? "*" : input.get(4), input.get(3)));
    }
    for (Lot line : lines(lot.part, lot.host)) {
      if (own.stream().noneMatch(row -> row.subList(2, 4).equals(List.of(line.part, line.maker)))) {
        inside.add(line);
      }
    }
    return inside;
  }

  /** A start is its non-members' part if the asker buys it, and neither sells nor uses its own. */
  private List<String> makersOf(String start) {
    List<List<String>> uses =
        rows(asker, "bom").stream().filter(line -> line.get(1).equals(start)).toList();
    List<String> nonMembers =
        uses.stream()
            .map(line -> line.get(2))
            .filter(name -> !rows(asker, "outside", name).isEmpty())
            .toList();
    boolean isMade =
        nonMembers.isEmpty()
            || products().contains(start)
            || lines(start, asker).isEmpty()
            || uses.stream().anyMatch(line -> line.get(2).equals(asker))
            || lines(start, asker).stream()
                .anyMatch(line -> line.part.equals(start) && line.host.equals(asker));
    return isMade ? List.of(asker) : nonMembers;
  }

  private Set<Lot> contained(String part, String lot) {
    Set<Lot> all = new HashSet<>();
    Deque<Lot> next = new ArrayDeque<>();
    makersOf(part).forEach(maker -> next.add(new Lot(part, key(lot), maker, asker, asker)));
    while (next.poll() instanceof Lot each) {
      if (all.add(each)) {
        next.addAll(inside(each));
      }
    }
    return all;
  }

  private List<Lot> realLines(String part, String host) {
    return lines(part, host).stream()
        .filter(line -> !line.part.equals(part) || !line.host.equals(host))
        .toList();
  }

  private boolean isOutdated(String part, String host) {
    return rows(host, "coming_line", part).stream()
        .anyMatch(row -> row.get(3).compareTo(today) <= 0);
  }

  private boolean leadsToAnEnd(String part, String host, Set<List<String>> seen) {
    return seen.add(List.of(part, host))
        && (notUpgraded.contains(host)
            || isOutdated(part, host)
            || !rows(host, "raw", part).isEmpty()
            || realLines(part, host).isEmpty()
            || realLines(part, host).stream()
                .anyMatch(line -> leadsToAnEnd(line.part, line.host, seen)));
  }

  private boolean isUnknown(Lot lot, String start) {
    boolean hasBill =
        lines(lot.part, lot.host).stream()
            .anyMatch(line -> !line.part.equals(lot.part) || !line.maker.equals(lot.host));
    boolean isStart = lot.part.equals(start) && lot.host.equals(asker);
    return !isRead(lot.host)
        || notUpgraded.contains(lot.host)
        || isOutdated(lot.part, lot.host)
        || (!lot.maker.equals(lot.host) && facts.containsKey(lot.maker))
        || (!hasBill && rows(lot.host, "raw", lot.part).isEmpty())
        || (!isStart && !leadsToAnEnd(lot.part, lot.host, new HashSet<>()));
  }

  List<String> products() {
    return rows(asker, "product").stream().map(List::getFirst).toList();
  }

  /** Each is a part, a lot's key and a customer. */
  Set<List<String>> starts() {
    Set<List<String>> starts = new HashSet<>();
    rows(asker, "shipment").forEach(row -> starts.addAll(start(row.get(0), row.get(1))));
    for (String product : products()) {
      rows(asker, "lot_input", product).forEach(row -> starts.addAll(start(product, row.get(1))));
      if (rows(asker, "shipment", product).isEmpty()) {
        starts.addAll(start(product, "*"));
      }
    }
    return starts;
  }

  Set<List<String>> start(String part, String lot) {
    Set<List<String>> starts = new HashSet<>();
    rows(asker, "shipment", part).stream()
        .filter(row -> key(row.get(1)).equals(key(lot)))
        .forEach(row -> starts.add(List.of(part, key(lot), row.get(2))));
    return starts.isEmpty() ? Set.of(List.of(part, key(lot), "")) : starts;
  }

  /** Product, Lot, Customer, Part, Maker, PartLot, Notice, Issuer and Status, with lots as keys. */
  Set<List<String>> recalls(Set<List<String>> starts) {
    Set<List<String>> found = new HashSet<>();
    for (List<String> start : starts) {
      for (Lot lot : contained(start.get(0), start.get(1))) {
        List<String> head = join(start, lot.part, lot.maker, lot.lot);
        if (isUnknown(lot, start.get(0))) {
          found.add(join(head, "", "", "unknown"));
        }
        for (String issuer : List.of(lot.host, lot.buyer, asker)) {
          for (List<String> notice : rows(issuer, "notice")) {
            String named = key(notice.get(3));
            if (notice.get(1).equals(lot.part)
                && List.of(lot.maker, lot.host).contains(notice.get(2))
                && notice.get(5).compareTo(today) <= 0) {
              if (named.equals("*") || named.equals(lot.lot)) {
                found.add(join(head, notice.get(0), issuer, "affected"));
              } else if (lot.lot.equals("*")) {
                found.add(join(head, notice.get(0), issuer, "possibly affected"));
              }
            }
          }
        }
      }
    }
    return found;
  }

  /** A finding is Part, Maker, Value, List and Status, with its value as a key. */
  Screening screen(String topic, List<String> products) {
    Map<List<String>, Set<String>> found = new HashMap<>();
    Set<List<String>> declared = new HashSet<>();
    for (String product : products) {
      for (Lot lot : contained(product, "*")) {
        List<List<String>> findings = new ArrayList<>();
        List<List<String>> own = declarations(lot, lot.part, topic);
        boolean isSingledOut =
            rows(lot.host, "declaration", lot.part, lot.host).stream()
                .anyMatch(row -> key(row.get(2)).equals(key(topic)));
        List<List<String>> its =
            own.isEmpty() && !isSingledOut ? declarations(lot, "*", topic) : own;
        for (List<String> declaration : its) {
          String value = key(declaration.get(3));
          declared.add(List.of(lot.part, lot.maker, value));
          rows(asker, "restricted").stream()
              .filter(row -> key(row.get(0)).equals(key(topic)) && key(row.get(1)).equals(value))
              .forEach(row -> findings.add(List.of(value, row.get(2), "restricted")));
        }
        if (isRead(lot.host)
            && !notUpgraded.contains(lot.host)
            && its.stream().allMatch(row -> row.get(4).compareTo(today) < 0)) {
          findings.add(List.of("", "", "undeclared"));
        }
        if (isUnknown(lot, product)) {
          findings.add(List.of("", "", "unknown"));
        }
        for (List<String> finding : findings) {
          List<String> row = join(List.of(lot.part, lot.maker), finding.toArray(String[]::new));
          found.computeIfAbsent(row, _ -> new TreeSet<>()).add(product);
        }
      }
    }
    Map<String, Long> values = new TreeMap<>();
    declared.forEach(row -> values.merge(row.get(2), 1L, Long::sum));
    return new Screening(values, found);
  }

  private List<List<String>> declarations(Lot lot, String part, String topic) {
    return rows(lot.host, "declaration", part, lot.maker).stream()
        .filter(row -> key(row.get(2)).equals(key(topic)))
        .toList();
  }

  private static List<String> join(List<String> head, String... rest) {
    return Stream.concat(head.stream(), Stream.of(rest)).toList();
  }
}
