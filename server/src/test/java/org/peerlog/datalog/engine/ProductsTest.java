package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.made;
import static org.peerlog.datalog.engine.Forms.raw;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.KnownBug;

/** The form `products` gives each product its own result, whatever other products wait for. */
class ProductsTest {
  private static final String BUYER =
      RULES
          + Stream.of("cart", "door", "jet")
              .map(name -> made(name) + "product(%s).".formatted(name))
              .reduce("", String::concat)
          + "bom(cart, pin, b, 1). bom(door, nut, c, 1). bom(jet, nut, c, 1). bom(jet, bad, b, 1).";
  private static final String PINS = RULES + raw("pin") + "part(bad). raw(bad).";
  private static final String NUTS = RULES + raw("nut");

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("forms.seeds", 40));
  }

  @Test
  void aSilentSupplierSpoilsOnlyTheProductsThatUseIt() {
    assertThat(results(new Forms(BUYER, PINS, NUTS)))
        .containsExactly("cart|pass|0|", "door|pass|0|", "jet|fail|1|");
    assertThat(results(silencing(new Forms(BUYER, PINS, NUTS), Set.of("c"))))
        .containsExactly("cart|pass|0|", "door|unknown|0|c", "jet|fail|1|c");
  }

  @Test
  void aProductWaitsForItsSuppliersCertifier() {
    String asks = "status(pin, recalled) :- recall@d(pin).";
    var forms = new Forms(BUYER, PINS + asks, NUTS, ".export recall. recall(pin).");
    assertThat(results(silencing(forms, Set.of("d"))))
        .containsExactly("cart|unknown|0|d", "door|pass|0|", "jet|fail|1|");
  }

  @Test
  void aProductWaitsForACertifierThatIsAnotherProductsSupplier() {
    String asks = "status(pin, recalled) :- recall@c(pin). status(bad, held) :- recall@d(bad).";
    String recalls = ".export recall. recall(pin).";
    var forms = new Forms(BUYER, PINS + asks, NUTS + recalls, recalls);
    assertThat(results(silencing(forms, Set.of("c", "d"))).getFirst())
        .startsWith("cart|unknown|0|c");
  }

  @Test
  @KnownBug(id = "B3232", cause = "a failed call does not say which peer it lacks")
  void aProductThatWaitsForItsCertifierNamesNoOtherPeer() {
    String asks = "status(pin, recalled) :- recall@d(pin).";
    var forms = new Forms(BUYER, PINS + asks, NUTS, ".export recall. recall(pin).");
    assertThat(results(silencing(forms, Set.of("c", "d")))).contains("cart|unknown|0|d");
  }

  @Test
  void aFindingBelowAPartThatWaitsForItsCertifierFailsItsProduct() {
    String buyer = RULES + made("wing") + "product(wing). bom(wing, strut, b, 1).";
    String forge =
        RULES
            + "part(strut). bom(strut, bar, c, 1)."
            + "certificate_of(P, S, F, U) :- issued@d(P, S, F, U).";
    String mill = RULES + raw("bar") + "revoked(bar, \"AS9100\", 2026-01-01).";
    String certifier = ".export issued. issued(strut, \"AS9100\", 2020-01-01, 2030-01-01).";
    assertThat(results(new Forms(buyer, forge, mill, certifier))).containsExactly("wing|fail|1|");
    var forms = new Forms(buyer, forge, mill, certifier);
    assertThat(results(silencing(forms, Set.of("d")))).containsExactly("wing|fail|1|d");
    assertThat(forms.ask("portfolio").columns(0, 6)).contains("bar|wing");
    assertThat(forms.ask("portfolio-expiring", "days", "1").columns(0, 6)).contains("bar|wing");
  }

  @Test
  void aProductWaitsForAPeerThatItsSupplierAsksWhatIsInside() {
    String asks = "coated(pin). source(A, P, b) :- coated(A), coating@d(A, P).";
    String coater = ".export coating. coating(pin, bad).";
    assertThat(results(new Forms(BUYER, PINS + asks, NUTS, coater))).contains("cart|fail|1|");
    assertThat(results(silencing(new Forms(BUYER, PINS + asks, NUTS, coater), Set.of("d"))))
        .contains("cart|unknown|0|d", "door|pass|0|");
  }

  @Test
  void havingNoProductsIsAFinding() {
    assertThat(results(new Forms(RULES))).containsExactly("|fail|1|");
  }

  @Test
  void aProductOnALoopIsWaivedAsInItsOwnAudit() {
    String bills =
        RULES
            + "product(top). part(top). bom(top, core, a, 1). bom(core, top, a, 1)."
            + made("core")
            + "waiver(top, a, r, q, 2030-01-01, \"\", no_certificate)."
            + "waiver(core, a, r, q, 2030-01-01, \"\", \"loop unknown_contents\").";
    assertThat(findingsOfItsOwnAudit(new Forms(bills), "top")).isZero();
    assertThat(results(new Forms(bills))).containsExactly("top|pass|0|");
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void randomConsortiaGetWhatAPlainSearchGives(int seed) {
    var model = new ProductsModel(new SplittableRandom(seed));
    assertThat(results(new Forms(model.rules()))).isEqualTo(model.results(Set.of()));
    assertThat(results(silencing(new Forms(model.rules()), model.silent)))
        .isEqualTo(model.results(model.silent));
  }

  /** These bills have what the model lacks: non-members, resold parts, and members in `outside`. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void eachProductHasTheFindingsOfItsOwnAuditOrWaits(int seed) {
    var random = new SplittableRandom(seed);
    String[] rules =
        Stream.of("a", "b", "c")
            .map(member -> PortfolioTest.drawMember(member, random))
            .toArray(String[]::new);
    var forms = new Forms(rules);
    List<List<String>> whole = forms.ask("products").rows();
    List<List<String>> partial = silencing(new Forms(rules), Set.of("c")).ask("products").rows();
    assertThat(whole).hasSize(5).hasSameSizeAs(partial);
    for (int i = 0; i < whole.size(); i++) {
      String product = whole.get(i).getFirst();
      long findings = findingsOfItsOwnAudit(forms, product);
      assertThat(whole.get(i))
          .containsExactly(product, findings == 0 ? "pass" : "fail", "" + findings, "");
      if (forms.ask("upstream", "part", product).columns(1).contains("c")) {
        long settled = Long.parseLong(partial.get(i).get(2));
        assertThat(settled).isLessThanOrEqualTo(findings);
        assertThat(partial.get(i))
            .containsExactly(product, settled == 0 ? "unknown" : "fail", "" + settled, "c");
      } else {
        assertThat(partial.get(i)).isEqualTo(whole.get(i));
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Tag("long")
  void waiversCountOnlyForTheirProductsAndReasons(int seed) {
    var model = new WaiverModel(new SplittableRandom(seed));
    List<String> expected = new ArrayList<>();
    for (String product : WaiverModel.PRODUCTS) {
      long findings =
          model.leavesOf(product).stream()
              .filter(part -> model.result(part, product, 0).equals("finding"))
              .count();
      expected.add("%s|%s|%d|".formatted(product, findings == 0 ? "pass" : "fail", findings));
    }
    assertThat(results(model.forms())).isEqualTo(expected);
  }

  private static long findingsOfItsOwnAudit(Forms forms, String product) {
    return forms.ask("upstream", "part", product).columns(6).stream()
        .filter("finding"::equals)
        .count();
  }

  private static List<String> results(Forms forms) {
    return forms.ask("products").columns(0, 1, 2, 3);
  }

  /** A peer's copies are on two nodes of its own. */
  private static Forms silencing(Forms forms, Set<String> peers) {
    forms.peers.cut(
        (from, to) ->
            from / 2 != to / 2
                && Stream.of(from, to)
                    .anyMatch(node -> peers.contains(Character.toString('a' + node / 2))));
    return forms;
  }
}
