package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.client.StandardRules;

/**
 * The forms on random consortia, against a model that shares no code with them. {@code
 * -Dforms.seeds=5000} tries more than the usual few.
 */
@Tag("long")
class FormsModelTest {
  private static final LocalDate TODAY = LocalDate.of(2027, 1, 4);
  private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
  private static final List<String> NAMES = List.of("p", "q", "r");
  private static final List<String> STANDARDS = List.of("AS9100", "ISO9001");
  private static final List<String> QUANTITIES =
      List.of("1", "2", "20", "0.25", "0.0000000007", "3000000");
  private static final int DAYS = 6;
  private static final Part PRODUCT = new Part("p", "a");

  /** What is bought from the one non-member has a name of its own, and its buyer as its maker. */
  private static final String TAPE = "tape";

  private record Part(String name, String maker) {}

  private record Line(Part assembly, Part part, BigDecimal quantity) {}

  /** Days are counted from today. */
  private record Certificate(Part part, String standard, int issued, int expires) {}

  private record Revocation(Part part, String standard, int day) {}

  private final Set<Part> listed = new HashSet<>();
  private final Set<Part> raw = new HashSet<>();
  private final Set<Part> recalled = new HashSet<>();

  /** The one day on which a rule suspends a part. */
  private final Map<Part, Integer> suspended = new HashMap<>();

  private final Set<Line> lines = new LinkedHashSet<>();
  private final List<Certificate> certificates = new ArrayList<>();
  private final List<Revocation> revocations = new ArrayList<>();
  private final Set<String> acceptIso = new HashSet<>();

  /** Their {@code source} gives only their own lines. */
  private final Set<String> secretive = new HashSet<>();

  private final Map<String, String> programs = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("forms.seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyFormAgreesWithTheModel(int seed) {
    var random = new SplittableRandom(seed);
    MEMBERS.forEach(member -> drawMember(member, random));
    drawSuspension(new SplittableRandom(~seed));
    Forms forms = forms();
    Set<Part> audited = audited();

    Map<Part, List<String>> upstream = whole(forms.ask("upstream", "part", "p"));
    assertThat(upstream.keySet()).isEqualTo(audited);
    upstream.forEach(
        (part, row) -> {
          assertThat(row.getFirst().equals("certified"))
              .as("%s %s", part, row)
              .isEqualTo(passes(part, 0));
          checkCertificate(part, row);
        });

    Map<Part, List<String>> expiring = whole(forms.ask("expiring", "part", "p", "days", "" + DAYS));
    assertThat(audited).containsAll(expiring.keySet());
    for (Part part : audited) {
      int fails =
          IntStream.rangeClosed(0, DAYS + 1).filter(day -> !passes(part, day)).min().orElse(-1);
      assertThat(expiring.containsKey(part)).as("%s is due", part).isEqualTo(fails >= 0);
      if (fails > 0) {
        assertThat(expiring.get(part))
            .containsExactly(date(fails - 1), "" + (fails - 1), "certified", "pass", "");
      }
    }

    var sought = new Part(pick(NAMES, random), pick(MEMBERS, random));
    checkWhereUsed(forms, sought);
    checkTotals(whole(forms.ask("quantities", "part", "p")));
    checkPortfolio();
    checkThatNoFailureEarnsAPass(random);
  }

  /** {@link PortfolioTest} has many products. */
  private void checkPortfolio() {
    programs.merge("a", "product(p).", String::concat);
    Map<Part, List<String>> found = whole(forms().ask("portfolio"));
    assertThat(found.keySet())
        .hasSameElementsAs(audited().stream().filter(part -> !passes(part, 0)).toList());
    assertThat(found.values())
        .allMatch(row -> row.subList(3, 6).equals(List.of("1", "p", "finding")));
  }

  /** Member b shares its catalogue with a. */
  private void checkWhereUsed(Forms forms, Part sought) {
    Map<Part, List<String>> used =
        whole(forms.ask("where-used", "part", sought.name, "maker", sought.maker));
    assertThat(used.values()).allMatch(row -> row.getLast().equals("finding"));
    boolean isCertified = requireNonNull(used.remove(sought)).getFirst().equals("certified");
    if (isCertified || secretive.isEmpty()) {
      assertThat(isCertified)
          .isEqualTo(hasEvidence(sought, 0) && (!secretive.isEmpty() || hasKnownContents(sought)));
    }
    List<Part> catalogue =
        Stream.of("a", "b")
            .flatMap(member -> NAMES.stream().map(name -> new Part(name, member)))
            .filter(
                each -> !partsOf(each).isEmpty() || (listed.contains(each) && !raw.contains(each)))
            .filter(each -> !each.equals(sought))
            .toList();
    assertThat(catalogue).containsAll(used.keySet());
    for (Part each : catalogue) {
      String status = used.getOrDefault(each, List.of("absent")).getFirst();
      boolean contains = inside(each).contains(sought);
      if (secretive.isEmpty()) {
        boolean isKnown =
            withInside(each).stream().allMatch(this::hasKnownContents)
                && inside(each).stream()
                    .noneMatch(
                        part ->
                            part.name.equals(sought.name) && !hasBill(part) && !part.equals(each));
        assertThat(status)
            .as("%s", each)
            .startsWith(contains ? "contains" : isKnown ? "absent" : "may contain");
      } else {
        assertThat(status).as("%s", each).isNotEqualTo(contains ? "absent" : "contains the part");
      }
    }
  }

  private boolean hasKnownContents(Part part) {
    return part.name.equals(TAPE)
        || (hasBill(part)
            ? withInside(part).stream().anyMatch(each -> raw.contains(each) || !hasBill(each))
            : raw.contains(part));
  }

  private void checkCertificate(Part part, List<String> row) {
    String status = row.getFirst();
    String expires = row.get(2);
    if (status.startsWith("expired on ")) {
      assertThat(status).endsWith(expires);
    } else if (status.startsWith("revoked on ") && !expires.isEmpty()) {
      assertThat(status).endsWith(LocalDate.parse(expires).plusDays(1).toString());
    } else if (status.startsWith("not valid before ") && !expires.isEmpty()) {
      assertThat(certificates)
          .anyMatch(
              each ->
                  each.part.equals(part)
                      && status.endsWith(date(each.issued))
                      && expires.equals(date(lastDay(each))));
    }
  }

  private void checkTotals(Map<Part, List<String>> totals) {
    Set<Part> parts = inside(PRODUCT);
    boolean isKnown =
        withInside(PRODUCT).stream()
            .allMatch(
                part ->
                    withInside(part).stream()
                        .anyMatch(each -> raw.contains(each) || each.name.equals(TAPE)));
    assertThat(totals.keySet()).isEqualTo(parts.isEmpty() && !isKnown ? Set.of(PRODUCT) : parts);
    totals.forEach(
        (part, row) -> {
          boolean isBelowLoop =
              parts.stream()
                  .anyMatch(loop -> inside(loop).contains(loop) && inside(loop).contains(part));
          if (!isKnown || isBelowLoop || total(part).doubleValue() > Long.MAX_VALUE) {
            assertThat(row.getFirst()).startsWith("no total");
          } else {
            assertThat(new BigDecimal(row.getFirst()))
                .isEqualByComparingTo(total(part).setScale(18, RoundingMode.HALF_EVEN));
          }
        });
  }

  private void checkThatNoFailureEarnsAPass(SplittableRandom random) {
    String member = pick(MEMBERS.subList(1, MEMBERS.size()), random);
    String relation =
        pick(List.of("source", "component", "evidence", "accepted", "recall"), random);
    programs.replaceAll(
        (name, text) ->
            name.equals(member)
                ? text.replaceFirst("(\\.export .*)\\b" + relation + ", ", "$1")
                : text);
    Forms forms = forms();
    for (List<String> row : forms.ask("upstream", "part", "p").rows()) {
      assertThat(!row.get(2).equals("certified") || passes(partOf(row), 0))
          .as("%s while %s denies %s", row, member, relation)
          .isTrue();
    }
    Forms.Result totals = forms.ask("quantities", "part", "p");
    assertThat(totals.missing().isEmpty() || totals.rows().isEmpty()).isTrue();
  }

  private BigDecimal total(Part part) {
    Set<Part> reached = withInside(PRODUCT);
    return lines.stream()
        .filter(line -> line.part.equals(part) && reached.contains(line.assembly))
        .map(line -> line.quantity.multiply(total(line.assembly)))
        .reduce(part.equals(PRODUCT) ? BigDecimal.ONE : BigDecimal.ZERO, BigDecimal::add);
  }

  private boolean passes(Part part, int day) {
    Set<Part> audited = audited();
    return hasEvidence(part, day)
        && audited.containsAll(partsOf(part))
        && (part.equals(PRODUCT)
            || withInside(part).stream()
                .anyMatch(each -> raw.contains(each) || !hasBill(each) || !audited.contains(each)));
  }

  private boolean hasEvidence(Part part, int day) {
    return listed.contains(part)
        && !recalled.contains(part)
        && suspended.getOrDefault(part, -1) != day
        && isCovered(part, day, part.maker)
        && isCovered(part, day, "a")
        && (hasBill(part) || raw.contains(part));
  }

  private boolean isCovered(Part part, int day, String judge) {
    return certificates.stream()
        .filter(each -> each.part.equals(part) && each.issued <= day && day <= lastDay(each))
        .anyMatch(each -> each.standard.equals("AS9100") || acceptIso.contains(judge));
  }

  private int lastDay(Certificate certificate) {
    return revocations.stream()
        .filter(each -> each.part.equals(certificate.part) && each.day >= certificate.issued)
        .filter(each -> each.standard.equals(certificate.standard))
        .map(each -> each.day - 1)
        .reduce(certificate.expires, Math::min);
  }

  private boolean hasBill(Part part) {
    return partsOf(part).stream().anyMatch(each -> !each.equals(part));
  }

  private List<Part> partsOf(Part assembly) {
    return lines.stream().filter(line -> line.assembly.equals(assembly)).map(Line::part).toList();
  }

  private Set<Part> inside(Part assembly) {
    Set<Part> found = new HashSet<>(partsOf(assembly));
    for (boolean grew = true; grew; ) {
      grew = found.addAll(found.stream().flatMap(part -> partsOf(part).stream()).toList());
    }
    return found;
  }

  private Set<Part> withInside(Part assembly) {
    Set<Part> found = inside(assembly);
    found.add(assembly);
    return found;
  }

  /** The product and all that {@code source} gives for it. */
  private Set<Part> audited() {
    Set<Part> found = new HashSet<>(Set.of(PRODUCT));
    List<Part> asked = new ArrayList<>(found);
    for (int i = 0; i < asked.size(); i++) {
      for (Part part : partsOf(asked.get(i))) {
        found.add(part);
        if (!secretive.contains(asked.get(i).maker) && !asked.contains(part)) {
          asked.add(part);
        }
      }
    }
    return found;
  }

  private void drawMember(String member, SplittableRandom random) {
    var text = new StringBuilder(StandardRules.text());
    text.append(".decl recall(part: text). .export recall, makes. outside(tapeco).\n");
    if (random.nextBoolean()) {
      acceptIso.add(member);
      text.append("accepted(\"ISO9001\").\n");
    }
    String regulator = pick(MEMBERS, random);
    if (random.nextInt(3) == 0) {
      text.append("status(P, recalled) :- recall@%s(P).\n".formatted(regulator));
      recalled.add(new Part("r", member));
    }
    text.append("recall(r). sharer(b). .export catalogue to a.\n");
    for (String name : NAMES) {
      drawPart(new Part(name, member), random, text);
    }
    if (!member.equals("a") && random.nextInt(6) == 0) {
      secretive.add(member);
    }
    programs.put(
        member,
        secretive.contains(member)
            ? text.toString().replaceFirst("source.*source@S.*", "")
            : text.toString());
  }

  private void drawSuspension(SplittableRandom random) {
    Part part =
        pick(audited().stream().sorted(Comparator.comparing(Part::toString)).toList(), random);
    int day = random.nextInt(1, 2 * DAYS);
    suspended.put(part, day);
    String rule = "status(%s, suspended) :- today = %s.\n".formatted(part.name, date(day));
    programs.merge(part.maker, rule, String::concat);
  }

  private void drawPart(Part part, SplittableRandom random, StringBuilder text) {
    if (random.nextInt(20) > 0) {
      listed.add(part);
      text.append("part(%s).\n".formatted(part.name));
    }
    int size = part.equals(PRODUCT) ? random.nextInt(4) : pick(List.of(0, 0, 1, 1, 1, 2), random);
    for (int i = 0; i < size; i++) {
      boolean isBought = random.nextInt(12) == 0;
      Part component =
          isBought
              ? new Part(TAPE, part.maker)
              : new Part(pick(NAMES, random), pick(MEMBERS, random));
      String quantity = pick(QUANTITIES, random);
      lines.add(new Line(part, component, new BigDecimal(quantity)));
      text.append(
          "bom(%s, %s, %s, %s).\n"
              .formatted(
                  part.name, component.name, isBought ? "tapeco" : component.maker, quantity));
    }
    if (random.nextInt(10) < (size == 0 ? 9 : 1)) {
      raw.add(part);
      text.append("raw(%s).\n".formatted(part.name));
    }
    for (int left = pick(List.of(0, 1, 2, 3, 3, 4, 4), random); left > 0; left--) {
      int issued = random.nextInt(-9, 4);
      var each =
          new Certificate(part, pick(STANDARDS, random), issued, issued + random.nextInt(18));
      certificates.add(each);
      text.append(
          "certificate(%s, \"%s\", %s, %s).\n"
              .formatted(part.name, each.standard, date(each.expires), date(issued)));
    }
    while (random.nextInt(4) == 0) {
      var each = new Revocation(part, pick(STANDARDS, random), random.nextInt(-9, 9));
      revocations.add(each);
      text.append("revoked(%s, \"%s\", %s).\n".formatted(part.name, each.standard, date(each.day)));
    }
  }

  private Forms forms() {
    return new Forms(MEMBERS.stream().map(programs::get).toArray(String[]::new));
  }

  private static Map<Part, List<String>> whole(Forms.Result result) {
    assertThat(result.missing()).isEmpty();
    return result.rows().stream()
        .collect(
            toMap(
                FormsModelTest::partOf,
                row -> row.subList(2, row.size() - result.data().getFirst().size())));
  }

  private static Part partOf(List<String> row) {
    return new Part(row.get(0), row.get(1));
  }

  private static String date(int day) {
    return TODAY.plusDays(day).toString();
  }

  private static <T> T pick(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
