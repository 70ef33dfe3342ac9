package org.peerlog.supply.trace;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Seeded facts for a few members, with loops, non-members, gaps in bills, lots that are partly
 * traced or spelt in several ways, and days on both sides of today.
 */
final class RandomConsortium {
  static final LocalDate TODAY = LocalDate.of(2027, 3, 1);
  static final String ASKER = "acme";

  /** Its rules are those of 0.3.0. */
  static final String NOT_UPGRADED = "elder";

  /** It shows its bills to nobody else. */
  static final String SILENT = "mute";

  /** It shows them to all members, but by name, so its calls are never open ones. */
  static final String CAUTIOUS = "forge";

  static final List<String> MEMBERS =
      List.of(ASKER, "gears", "mill", CAUTIOUS, NOT_UPGRADED, SILENT);
  static final List<String> LOTS = List.of("H-1", "h-1", " H-1 ", "h2", "H-3", "é4");

  private static final List<String> NON_MEMBERS = List.of("Alder", "Zenith");
  private static final int PARTS = 7;

  final Map<String, Map<String, Set<List<String>>>> facts = new LinkedHashMap<>();
  private final Random random;
  private final List<String> suppliers = new ArrayList<>(MEMBERS.subList(0, 3));
  private final double gaps;

  RandomConsortium(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    for (String odd : List.of(CAUTIOUS, NOT_UPGRADED, SILENT, "nobody")) {
      if (chance(0.2)) {
        suppliers.add(odd);
      }
    }
    gaps = chance(0.5) ? 0 : 0.15;
    MEMBERS.forEach(this::makeBills);
    MEMBERS.stream().filter(member -> !member.equals(NOT_UPGRADED)).forEach(this::makeLots);
    for (int i = 0; i < 3; i++) {
      add(ASKER, "product", part(i));
      while (chance(0.6)) {
        add(ASKER, "shipment", part(i + random.nextInt(2)), anyLot(), any("Air", "Jet"), day());
      }
    }
    for (String list : List.of("embargo", "policy")) {
      add(ASKER, "restricted", any("origin", "Origin "), any("cn", "RU"), list);
    }
    add(ASKER, "restricted", "svhc", "DE", "reach");
  }

  private void makeBills(String member) {
    List<String> outside = new ArrayList<>(NON_MEMBERS);
    if (!member.equals("mill") && chance(gaps)) {
      outside.add("mill");
    }
    outside.forEach(name -> add(member, "outside", name));
    for (int i = 0; i < PARTS; i++) {
      add(member, "part", part(i));
      boolean hasBill = i < PARTS - 2 ? chance(0.85) : chance(0.1);
      for (int lines = hasBill ? 1 + random.nextInt(2) : 0; lines > 0; lines--) {
        int below =
            i >= PARTS - 2 || chance(0.2) ? random.nextInt(PARTS) : random.nextInt(i + 1, PARTS);
        add(member, "bom", part(i), part(below), supplier(), "1");
      }
      if (hasBill ? chance(0.05) : !chance(gaps)) {
        add(member, "raw", part(i));
      }
      if (chance(gaps / 3)) {
        add(member, "coming_line", part(i), "NEW", "gears", day());
      }
    }
  }

  private void makeLots(String member) {
    List<List<String>> had = new ArrayList<>();
    for (List<String> line : List.copyOf(table(member, "bom"))) {
      had.add(line.subList(1, 3));
      while (chance(0.55)) {
        add(member, "lot_input", line.get(0), lot(), line.get(1), line.get(2), anyLot());
      }
    }
    while (chance(0.6)) {
      had.add(List.of(anyPart(), supplier()));
      add(
          member,
          "lot_input",
          anyPart(),
          lot(),
          had.getLast().get(0),
          had.getLast().get(1),
          anyLot());
    }
    for (int i = 0; i < 6; i++) {
      String maker = chance(0.4) ? member : supplier();
      add(
          member,
          "notice",
          "N" + random.nextInt(4),
          anyPart(),
          maker,
          anyLot(),
          any("bad", "fake"),
          day());
    }
    had.removeIf(part -> !NON_MEMBERS.contains(part.get(1)));
    NON_MEMBERS.forEach(name -> had.add(List.of("*", name)));
    had.add(List.of("*", member));
    for (int i = 0; i < PARTS; i++) {
      had.add(List.of(part(i), member));
    }
    for (List<String> part : had) {
      while (chance(part.get(0).equals("*") ? 0.65 : 0.4)) {
        String topic = any("origin", " ORIGIN", "svhc");
        add(
            member,
            "declaration",
            part.get(0),
            part.get(1),
            topic,
            any("DE", "de", "CN", "ru ", "n/a"),
            day(),
            "doc");
      }
    }
  }

  private Set<List<String>> table(String member, String name) {
    return facts
        .computeIfAbsent(member, _ -> new LinkedHashMap<>())
        .computeIfAbsent(name, _ -> new LinkedHashSet<>());
  }

  private void add(String member, String table, String... row) {
    table(member, table).add(List.of(row));
  }

  private String supplier() {
    return chance(0.2) ? any(NON_MEMBERS) : any(suppliers);
  }

  private static String part(int number) {
    return "P" + number;
  }

  String anyPart() {
    return part(random.nextInt(PARTS));
  }

  private String lot() {
    return any(LOTS);
  }

  String anyLot() {
    return chance(0.15) ? "*" : lot();
  }

  private String day() {
    return TODAY.plusDays(random.nextInt(-1, 2)).toString();
  }

  private boolean chance(double share) {
    return random.nextDouble() < share;
  }

  private String any(String... choices) {
    return any(List.of(choices));
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
