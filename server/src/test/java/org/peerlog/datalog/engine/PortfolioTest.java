package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;
import static org.peerlog.datalog.engine.Forms.made;
import static org.peerlog.datalog.engine.Forms.raw;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The portfolio gives each product what its own audit gives. */
class PortfolioTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final List<String> NAMES = List.of("p", "q", "r", "s", "t");
  private static final List<String> NON_MEMBERS = List.of("alder", "zenith");

  @Test
  void withNoneListedTheProductsAreTheAssembliesThatGoIntoNoOther() {
    String bills =
        assembly("jet", "wing", "a")
            + made("wing")
            + made("cart")
            + "bom(wing, pin, b, 1). bom(cart, pin, b, 1).";
    String maker = RULES + "part(pin). raw(pin).";
    assertThat(new Forms(bills, maker).ask("portfolio").columns(0, 2, 5, 6, 7))
        .containsExactly("pin|no certificate|2|cart, jet|finding");
    assertThat(new Forms(bills + "product(wing).", maker).ask("portfolio").columns(6))
        .containsExactly("wing");
    assertThat(new Forms(bills, RULES + raw("pin")).ask("portfolio").rows()).isEmpty();
  }

  @Test
  void withNoneListedAPartThatHasLostItsBillIsStillAudited() {
    String bills = assembly("door", "pin", "a") + raw("pin") + made("hatch");
    assertThat(new Forms(bills).ask("portfolio").columns(0, 2, 6))
        .containsExactly("hatch|no bill of materials, and not listed as raw|hatch");
  }

  @Test
  void withNoneListedALoopThatGoesIntoNoProductIsStillAudited() {
    String loop =
        made("hatch")
            + made("core")
            + "bom(hatch, core, a, 1). bom(core, hatch, a, 1). bom(hatch, seal, a, 1). part(seal)."
            + " raw(seal).";
    String bills = assembly("door", "pin", "a") + raw("pin") + loop;
    assertThat(new Forms(bills).ask("portfolio").columns(0, 6)).containsExactly("seal|core, hatch");
    assertThat(new Forms(bills + "bom(door, core, a, 1).").ask("portfolio").columns(0, 6))
        .containsExactly("seal|door");
  }

  @Test
  void aListOfProductsThatIsTooLongForOneTextGoesOnInFurtherRows() {
    List<String> names = IntStream.range(100, 300).mapToObj(n -> "k".repeat(97) + n).toList();
    var bills = new StringBuilder(RULES);
    names.forEach(name -> bills.append(made(name)).append("bom(" + name + ", pin, b, 1)."));
    List<List<String>> rows =
        new Forms(bills.toString(), RULES + "part(pin). raw(pin).").ask("portfolio").rows();
    assertThat(rows).hasSize(3).allMatch(row -> row.get(6).length() <= 8192);
    assertThat(rows).extracting(row -> row.get(5)).containsOnly("200");
    assertThat(rows).flatMap(row -> List.of(row.get(6).split(", "))).isEqualTo(names);
    assertThat(rows.getLast()).containsSequence("finding", "list 3 of 3 of its products");
  }

  @Test
  void aStatusThatNamesHundredsOfSuppliersStillFitsInAText() {
    var bills = new StringBuilder(RULES + made("jet"));
    for (int n = 0; n < 100; n++) {
      bills.append("outside(%1$s). bom(jet, tape, %1$s, 1).".formatted("s".repeat(100) + n));
    }
    assertThat(new Forms(bills.toString()).ask("upstream", "part", "jet").of("tape").getFirst())
        .startsWith("bought from non-member sss")
        .hasSizeLessThan(8192);
  }

  @Test
  void aPeerWithNoProductsDoesNotPass() {
    assertThat(new Forms(RULES).ask("portfolio").columns(2, 7))
        .containsExactly("there is no product to audit|finding");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("forms.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void eachProductHasTheFindingsOfItsOwnAuditOnRandomBillsWithLoops(int seed) {
    var random = new SplittableRandom(seed);
    var forms =
        new Forms(
            MEMBERS.stream().map(member -> drawMember(member, random)).toArray(String[]::new));
    Forms.Result portfolio = forms.ask("portfolio");
    assertThat(portfolio.missing()).isEmpty();
    for (String product : NAMES) {
      var worst = new TreeMap<String, String>();
      for (List<String> row : portfolio.rows()) {
        if (List.of(row.get(6).split(", ", -1)).contains(product)) {
          worst.merge(
              row.get(0) + "|" + row.get(1),
              row.get(7),
              (one, other) -> one.equals("finding") ? one : other);
        }
      }
      List<String> found = new ArrayList<>();
      worst.forEach((part, result) -> found.add(part + "|" + result));
      assertThat(forms.ask("upstream", "part", product).columns(0, 1, 6))
          .as(product)
          .filteredOn(row -> !row.endsWith("|pass"))
          .hasSameElementsAs(found);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void eachProductHasTheExpiringPartsOfItsOwnForm(int seed) {
    var random = new SplittableRandom(seed);
    var forms =
        new Forms(
            MEMBERS.stream()
                .map(member -> Pattern.compile("2030-01-01").matcher(drawMember(member, random)))
                .map(dates -> dates.replaceAll(_ -> "2027-0%d-15".formatted(random.nextInt(1, 9))))
                .toArray(String[]::new));
    Forms.Result all = forms.ask("portfolio-expiring", "days", "90");
    assertThat(all.missing()).isEmpty();
    for (String product : NAMES) {
      assertThat(all.rows())
          .as(product)
          .filteredOn(row -> List.of(row.get(6).split(", ", -1)).contains(product))
          .map(row -> row.get(0) + "|" + row.get(1))
          .hasSameElementsAs(forms.ask("expiring", "part", product, "days", "90").columns(0, 1));
    }
  }

  @Test
  void aPartThatPassesIsListedWithItsLastDayOnlyIfThatIsNear() {
    String maker =
        RULES + "part(pin). raw(pin). certificate(pin, \"AS9100\", 2027-01-14, 2020-01-01).";
    var forms = new Forms(assembly("jet", "pin", "b"), maker);
    assertThat(forms.ask("portfolio-expiring", "days", "10").columns(0, 3, 4, 6, 7))
        .containsExactly("pin|2027-01-14|10|jet|pass");
    assertThat(forms.ask("portfolio-expiring", "days", "9").rows()).isEmpty();
  }

  static String drawMember(String member, SplittableRandom random) {
    var text = new StringBuilder(RULES + "outside(alder). outside(zenith).");
    if (random.nextInt(8) == 0) {
      text.append(member.equals("b") ? "outside(c)." : "outside(b).");
    }
    if (random.nextBoolean()) {
      text.append("site_certificate(alder, \"AS9100\", n, i, 2020-01-01, 2030-01-01).");
    }
    for (String name : NAMES) {
      text.append("product(%s).".formatted(name)).append(random.nextInt(6) > 0 ? made(name) : "");
      int lines = random.nextInt(3);
      text.append(lines == 0 && random.nextInt(6) > 0 ? "raw(%s).".formatted(name) : "");
      for (int line = 0; line < lines; line++) {
        boolean isBought = random.nextInt(4) == 0;
        String part = isBought && random.nextInt(4) > 0 ? "tape" : pick(NAMES, random);
        text.append(
            "bom(%s, %s, %s, 1)."
                .formatted(name, part, pick(isBought ? NON_MEMBERS : MEMBERS, random)));
      }
      if (random.nextInt(3) == 0) {
        String part = random.nextInt(3) == 0 ? "tape" : name;
        String maker = pick(random.nextInt(4) == 0 ? NON_MEMBERS : MEMBERS, random);
        text.append("waiver(%s, %s, r, q, 2030-01-01, \"\", \"\").".formatted(part, maker));
      }
    }
    return text.toString();
  }

  private static String pick(List<String> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
