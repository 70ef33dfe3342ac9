package org.peerlog.datalog.engine;

import static java.util.stream.Collectors.joining;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.supply.form.Reason;

/**
 * A random consortium, and what the manual says of it, worked out with no code of the forms. Member
 * a asks. Days are counted from today.
 */
final class ConsortiumModel {
  static final List<String> MEMBERS = List.of("a", "b", "c", "d");
  static final List<Part> PRODUCTS = List.of(new Part("p", "a"), new Part("q", "a"));
  static final int DAYS = 5;
  private static final int NEVER = 99;
  private static final List<String> NAMES = List.of("p", "q", "r", "s");
  private static final List<String> NON_MEMBERS = List.of("x", "y");

  record Part(String name, String maker) {}

  /**
   * @param nonMember empty if the part comes from its maker
   */
  record Line(Part assembly, Part part, String nonMember) {}

  /** What a maker says of one number, each as a day. */
  private static final class Papers {
    boolean isRaw;
    int expires = NEVER;
    int revoked = NEVER;
    int suspended = NEVER;
    int gainsALineByRule = NEVER;
    int gainsALineByFile = NEVER;
  }

  private final SplittableRandom random;
  private final Map<Part, Papers> papers = new LinkedHashMap<>();
  private final Set<Line> lines = new LinkedHashSet<>();

  /** By non-member and buyer, the last day of its site certificate. That of y is to ISO 9001. */
  private final Map<Part, Integer> sites = new LinkedHashMap<>();

  /** By part and maker, or part and non-member. */
  private final Map<Part, Integer> waivers = new LinkedHashMap<>();

  private final Set<String> withOlderRules = new HashSet<>();
  private final int acceptsIsoUntil;
  private final boolean waivesByRule;

  // One night's troubles.
  @Nullable Part withEmptyBill;
  String cutOff = "";
  String secretive = "";

  ConsortiumModel(SplittableRandom random) {
    this.random = random;
    acceptsIsoUntil = dayOrNever(3, -1);
    waivesByRule = random.nextInt(4) == 0;
    for (String member : MEMBERS) {
      if (random.nextInt(3) == 0) {
        withOlderRules.add(member);
      }
      NON_MEMBERS.forEach(each -> sites.put(new Part(each, member), dayOrNever(3, -3)));
      NAMES.forEach(name -> draw(new Part(name, member)));
    }
    for (int i = random.nextInt(16); i > 0; i--) {
      String maker = pick(random.nextInt(4) == 0 ? NON_MEMBERS : MEMBERS);
      waivers.put(new Part(pick(NAMES), maker), dayOrNever(3, -1));
    }
  }

  private void draw(Part part) {
    Papers own = of(part);
    own.expires = dayOrNever(4, -4);
    own.revoked = dayOrNever(6, -4);
    own.suspended = dayOrNever(20, 1);
    for (int i = PRODUCTS.contains(part) ? 2 : pick(List.of(0, 0, 1, 1, 2)); i > 0; i--) {
      lines.add(
          random.nextInt(4) == 0
              ? new Line(part, new Part(pick(List.of("r", "s")), part.maker), pick(NON_MEMBERS))
              : new Line(part, new Part(pick(NAMES), pick(MEMBERS)), ""));
    }
    own.isRaw = random.nextInt(10) < (hasBill(part) ? 1 : 8);
    if (hasOtherParts(part)) {
      own.gainsALineByRule = dayOrNever(15, 1);
      own.gainsALineByFile = withOlderRules.contains(part.maker) ? NEVER : dayOrNever(10, -3);
    }
  }

  /** Some part's certificate lapses, or all is made good. */
  void changeACertificate() {
    Papers some = of(pick(List.copyOf(inside(pick(PRODUCTS)))));
    some.expires = some.expires < 0 || some.revoked <= 0 ? NEVER : -1;
    some.revoked = NEVER;
  }

  /** The parts whose bills nothing else accounts for. */
  List<Part> assemblies() {
    return PRODUCTS.stream()
        .flatMap(each -> inside(each).stream())
        .filter(each -> hasOtherParts(each) && !of(each).isRaw)
        .toList();
  }

  /** With the part itself. */
  Set<Part> inside(Part assembly) {
    Set<Part> found = new LinkedHashSet<>(List.of(assembly));
    for (boolean grew = true; grew; ) {
      grew =
          found.addAll(
              found.stream().flatMap(each -> bill(each).stream()).map(Line::part).toList());
    }
    return found;
  }

  /** The non-members from which the product has the part, and the empty name for its maker. */
  Set<String> suppliers(Part part, Part product) {
    Set<String> all = new TreeSet<>(part.equals(product) ? Set.of("") : Set.of());
    inside(product).stream()
        .flatMap(each -> bill(each).stream())
        .filter(line -> line.part.equals(part) && hasBill(line.assembly))
        .forEach(line -> all.add(line.nonMember));
    if (hasBill(part) && !hasOtherParts(part)) {
      all.remove(""); // It is only resold.
    }
    return all;
  }

  /** The worst over its suppliers, by today's bills. */
  String result(Part part, Part product, int day) {
    List<String> all =
        suppliers(part, product).stream().map(each -> result(part, each, product, day)).toList();
    return all.contains("finding") ? "finding" : all.getFirst();
  }

  String result(Part part, String supplier, Part product, int day) {
    Papers own = of(part);
    boolean leadsToAnEnd =
        part.equals(product)
            || inside(part).stream().anyMatch(each -> of(each).isRaw || !hasOtherParts(each));
    boolean isSound = own.suspended != day && own.gainsALineByFile > day && leadsToAnEnd;
    if (supplier.isEmpty()) {
      if (isSound && !isBought(part) && isCertified(part, day) && (own.isRaw || hasBill(part))) {
        return "pass";
      }
    } else if (isSound
        && sites.getOrDefault(new Part(supplier, part.maker), -1) >= day
        && own.revoked > day
        && (!supplier.equals("y") || acceptsIsoUntil >= day)) {
      return "accepted";
    }
    boolean mustBeNamed =
        own.revoked <= day
            || own.gainsALineByFile <= day
            || !leadsToAnEnd
            || (supplier.isEmpty() && !own.isRaw && !hasBill(part));
    boolean isWaived =
        Stream.of(part, new Part(part.name, supplier))
            .anyMatch(
                each ->
                    waivers.getOrDefault(each, -1) >= day
                        && (listsEveryReason(each) || !mustBeNamed));
    return isWaived ? "accepted" : "finding";
  }

  /** The other waivers list none. */
  private boolean listsEveryReason(Part waived) {
    return !withOlderRules.contains("a") && !waived.maker.equals("b") && !waived.name.equals("s");
  }

  boolean isCertified(Part part, int day) {
    return of(part).expires >= day && of(part).revoked > day;
  }

  int firstDayOfAnotherBill(Part part) {
    return Math.min(of(part).gainsALineByRule, of(part).gainsALineByFile);
  }

  /** Each line is for two. The part must not be below a loop. */
  long total(Part part, Part assembly, Set<Part> above) {
    if (!above.add(assembly)) {
      return 0;
    }
    long total = 0;
    for (Line line : bill(assembly)) {
      if (line.nonMember.isEmpty() || !hasANamesakeOfItsOwn(line.part)) {
        total += 2 * (line.part.equals(part) ? 1 : total(part, line.part, new HashSet<>(above)));
      }
    }
    return total;
  }

  /** Whether a buyer's bill for that number is for a part that it makes itself. */
  private boolean hasANamesakeOfItsOwn(Part bought) {
    return withOlderRules.contains(bought.maker)
        || bill(bought).isEmpty()
        || stored().stream()
            .filter(line -> line.part.equals(bought) && line.assembly.maker.equals(bought.maker))
            .anyMatch(line -> line.nonMember.isEmpty() || line.assembly.equals(bought));
  }

  List<Line> bill(Part assembly) {
    return stored().stream().filter(line -> line.assembly.equals(assembly)).toList();
  }

  private List<Line> stored() {
    return lines.stream().filter(line -> !line.assembly.equals(withEmptyBill)).toList();
  }

  boolean isBought(Part part) {
    return stored().stream().anyMatch(line -> line.part.equals(part) && !line.nonMember.isEmpty());
  }

  private boolean hasBill(Part part) {
    return hasOtherParts(part) || bill(part).stream().anyMatch(line -> !line.nonMember.isEmpty());
  }

  private boolean hasOtherParts(Part part) {
    return bill(part).stream().anyMatch(line -> !line.part.equals(part));
  }

  Forms forms() {
    Map<String, List<String>> programs = new HashMap<>();
    for (String member : MEMBERS) {
      String rules = StandardRules.releases().get(withOlderRules.contains(member) ? 4 : 0);
      if (member.equals(secretive)) {
        rules =
            rules.replace(
                ".export source, component,", ".export source, component to self. .export");
      }
      add(programs, member, rules + "outside(x). outside(y). product(p). product(q).");
    }
    papers.forEach((part, own) -> add(programs, part.maker, statements(part, own)));
    for (Line line : stored()) {
      String supplier = line.nonMember.isEmpty() ? line.part.maker : line.nonMember;
      add(
          programs,
          line.assembly.maker,
          "bom(%s, %s, %s, 2).".formatted(line.assembly.name, line.part.name, supplier));
    }
    sites.forEach(
        (site, until) ->
            add(
                programs,
                site.maker,
                "site_certificate(%s, %s, n, i, 2020-01-01, %s)."
                    .formatted(
                        site.name, site.name.equals("y") ? "iso" : "\"AS9100\"", date(until))));
    String every = Stream.of(Reason.values()).map(Reason::code).collect(joining(" "));
    waivers.forEach(
        (part, until) -> {
          String scope =
              withOlderRules.contains("a")
                  ? ""
                  : ", \"\", \"%s\"".formatted(listsEveryReason(part) ? every : "");
          String waiver =
              waivesByRule
                  ? "waiver(%s, %s, why, who, 2030-01-01" + scope + ") :- today <= %s."
                  : "waiver(%s, %s, why, who, %s" + scope + ").";
          add(programs, "a", waiver.formatted(part.name, part.maker, date(until)));
        });
    add(
        programs,
        "a",
        acceptsIsoUntil == NEVER
            ? "accepted(iso)."
            : "accepted(iso) :- today <= %s.".formatted(date(acceptsIsoUntil)));
    programs.remove(cutOff);
    return new Forms(
        MEMBERS.stream()
            .map(each -> String.join("\n", programs.getOrDefault(each, List.of())))
            .toArray(String[]::new));
  }

  private static void add(Map<String, List<String>> programs, String member, String text) {
    programs.computeIfAbsent(member, _ -> new ArrayList<>()).add(text);
  }

  private static String statements(Part part, Papers own) {
    return ("part(#). certificate(#, \"AS9100\", %s, 2020-01-01). ".formatted(date(own.expires))
            + (own.isRaw ? "raw(#). " : "")
            + on(own.revoked, "revoked(#, \"AS9100\", DAY). ")
            + on(own.suspended, "status(#, suspended) :- today = DAY. ")
            + on(own.gainsALineByRule, "component(#, clip, self, 1, self) :- today >= DAY. ")
            + on(own.gainsALineByFile, "coming_line(#, clip, self, DAY). "))
        .replace("#", part.name);
  }

  private static String on(int day, String statement) {
    return day == NEVER ? "" : statement.replace("DAY", date(day));
  }

  private Papers of(Part part) {
    return papers.computeIfAbsent(part, _ -> new Papers());
  }

  private int dayOrNever(int odds, int first) {
    return random.nextInt(odds) == 0 ? random.nextInt(first, DAYS + 3) : NEVER;
  }

  private static String date(int day) {
    return LocalDate.of(2027, 1, 4).plusDays(day).toString();
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
