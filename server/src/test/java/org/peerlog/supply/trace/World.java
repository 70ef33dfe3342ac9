package org.peerlog.supply.trace;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Real parts, and the real lots that are built from them night by night. It knows what each lot
 * holds because it built it, and nothing of how a recall or a screen is worked out.
 */
final class World {
  static final List<String> MEMBERS = List.of("acme", "gears", "mill");

  /** How much of what goes into their lots the members write down. */
  enum Tracing {
    ALL,
    SOME,
    NONE
  }

  /**
   * @param maker a member, or a non-member
   * @param keeper the member that makes it, or buys it from the non-member
   */
  record Part(String number, String maker, String keeper, boolean hasLead) {}

  /**
   * @param seller whom the assembly's maker pays: the part's maker, or a member that passes it on
   */
  record Line(Part part, String seller) {}

  record Lot(Part part, String name, int night, Map<Line, Lot> inputs) {
    Set<Lot> withAllInside() {
      Set<Lot> all = new LinkedHashSet<>(List.of(this));
      inputs.values().forEach(input -> all.addAll(input.withAllInside()));
      return all;
    }
  }

  final Random random;
  final Tracing tracing;
  final List<Part> materials = new ArrayList<>();
  final List<Part> products = new ArrayList<>();
  final Map<Part, List<Line>> bills = new LinkedHashMap<>();

  /** By night, what each product was to be made of. */
  private final List<Map<Part, Set<Part>>> designs = new ArrayList<>();

  private final Map<String, List<Line>> offers = new LinkedHashMap<>();
  private final List<Part> kits = new ArrayList<>();
  private int parts;
  private int lots;

  World(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    tracing = Tracing.values()[(int) (seed % 3)];
    for (String member : MEMBERS.reversed()) {
      List<Line> stock = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        for (String maker : List.of(member, any(List.of("Alder", "Zenith")))) {
          materials.add(part("M", maker, member));
          stock.add(new Line(materials.getLast(), maker));
        }
      }
      // Its catalogue has all that it buys, so that it may pass any of that on.
      List<Line> bought = offersTo(member).stream().filter(line -> isMaterial(line.part)).toList();
      stock.addAll(bought.isEmpty() ? List.of() : List.of(any(bought)));
      kits.add(part("KIT", member, member));
      bills.put(kits.getLast(), List.copyOf(stock));
      offersTo(member).addAll(stock);
      List<Part> made = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        made.add(part("A", member, member));
        bills.put(made.getLast(), newBill(member, made.getLast()));
        offersTo(member).add(new Line(made.getLast(), member));
      }
      for (String customer : MEMBERS.subList(0, MEMBERS.indexOf(member))) {
        stock.forEach(line -> offer(customer, new Line(line.part, member)));
        if (tracing != Tracing.NONE) {
          made.forEach(part -> offer(customer, new Line(part, member)));
        }
      }
      if (member.equals(MEMBERS.getFirst())) {
        products.addAll(made.subList(2, 4));
      }
    }
  }

  private List<Line> offersTo(String member) {
    return offers.computeIfAbsent(member, _ -> new ArrayList<>());
  }

  /** A member buys each part from one seller. */
  private void offer(String customer, Line line) {
    List<Line> its = offersTo(customer);
    if (its.stream().noneMatch(other -> other.part.equals(line.part)) && chance(0.6)) {
      its.add(line);
    }
  }

  private Part part(String kind, String maker, String keeper) {
    String number = "%s-%d".formatted(kind, 100 + parts++);
    return new Part(number, maker, keeper, kind.equals("M") && chance(0.15));
  }

  boolean isMaterial(Part part) {
    return !bills.containsKey(part);
  }

  /** Some are long, and none has an assembly that came later than its own. */
  private List<Line> newBill(String member, Part assembly) {
    List<Line> usable =
        offersTo(member).stream().takeWhile(line -> !line.part.equals(assembly)).toList();
    Set<Line> bill = new LinkedHashSet<>(List.of(any(usable), any(usable), usable.getLast()));
    for (int i = chance(0.25) ? 20 : 0; i > 0; i--) {
      String number = "RIVET-%s-%02d".formatted(member, i);
      var rivet = new Part(number, member, member, false);
      if (!materials.contains(rivet)) {
        materials.add(rivet);
      }
      bill.add(new Line(rivet, member));
    }
    return List.copyOf(bill);
  }

  List<Line> kitOf(String member) {
    return requireNonNull(bills.get(kits.get(MEMBERS.reversed().indexOf(member))));
  }

  /** Some bills change before each night but the first. */
  void nextNight() {
    if (!designs.isEmpty()) {
      bills.replaceAll(
          (part, bill) -> kits.contains(part) || chance(0.7) ? bill : newBill(part.maker, part));
    }
    Map<Part, Set<Part>> design = new LinkedHashMap<>();
    products.forEach(product -> design.put(product, partsOf(product)));
    designs.add(design);
  }

  Set<Part> partsOf(Part part) {
    Set<Part> all = new LinkedHashSet<>(List.of(part));
    bills.getOrDefault(part, List.of()).forEach(line -> all.addAll(partsOf(line.part)));
    return all;
  }

  /** What its product has been made of since that lot was built. Records can't rule those out. */
  Set<Part> designedSince(Lot lot) {
    Set<Part> all = new HashSet<>(List.of(lot.part));
    designs.stream()
        .skip(lot.night)
        .forEach(each -> all.addAll(each.getOrDefault(lot.part, Set.of())));
    return all;
  }

  Lot build(Part part) {
    Map<Line, Lot> inputs = new LinkedHashMap<>();
    bills.getOrDefault(part, List.of()).forEach(line -> inputs.put(line, build(line.part)));
    String name = any(List.of("Guß ", "Döküm i", "h-")) + (char) ('a' + lots % 26) + lots++;
    return new Lot(part, name, designs.size() - 1, inputs);
  }

  boolean chance(double share) {
    return random.nextDouble() < share;
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
