package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.peerlog.datalog.engine.Forms.RULES;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.SmallHeap;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.BillShape;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Summary;

/** The work of making a form's rows, as counted in fuel, grows only as fast as its bills. */
class FormWorkTest {
  private static final String SITE =
      "site_certificate(a, \"AS9100\", n, i, 2020-01-01, 2030-01-01).";

  @Test
  void aPortfolioClimbsOnceFromAMaterialThatEveryAssemblyShares() {
    assertLinear(
        width -> {
          var text = new StringBuilder(SITE + "part(top). product(top).");
          for (int i = 0; i < width; i++) {
            text.append(
                "part(u#). part(v#). bom(top, u#, a, 1). bom(u#, hub, a, 1). bom(hub, v#, a, 1). bom(v#, alloy, a, 1)."
                    .replace("#", "" + i));
          }
          return text.toString();
        },
        "portfolio");
  }

  @Test
  void aRecallLooksOnceAtAMuchUsedPartWithUnknownContents() {
    assertLinear(
        width -> repeated(width, "product(p#). bom(p#, rivet, a, 1)."),
        "where-used",
        "part",
        "pin",
        "maker",
        "a");
  }

  @Test
  void aPortfolioMakesTheRowsOfOneSupplierAtATime() {
    String rules =
        SITE
            + "part(kit)."
            + repeated(
                300,
                "outside(s#). bom(kit, bolt, s#, 1). part(p#). product(p#). bom(p#, kit, a, 1).");
    long first =
        steps(
            rules,
            summary -> assertThat(summary.cursor(List.of()).hasNext()).isTrue(),
            "portfolio");
    assertThat(first).isLessThan(steps(rules, FormWorkTest::allRows, "portfolio") / 3);
  }

  @ParameterizedTest
  @MethodSource("formsAndShapes")
  void tenTimesTheBillTakesAboutTenTimesTheWorkAndMemory(
      String form, BillShape shape, boolean isCertified) {
    Map<String, Long> small = costs(form, shape, isCertified, 100);
    costs(form, shape, isCertified, 1000)
        .forEach(
            (kind, cost) ->
                assertThat(cost).as(kind).isLessThanOrEqualTo(20 * small.getOrDefault(kind, 0L)));
  }

  @Test
  @Tag("long")
  void everyFormAndShapeIsComparedInASmallHeapToo(@TempDir Path folder) throws Exception {
    SmallHeap.assertRuns(AllComparisons.class, 48, folder);
  }

  static final class AllComparisons {
    private AllComparisons() {}

    static void main() {
      var test = new FormWorkTest();
      for (Object[] each : formsAndShapes().map(Arguments::get).toList()) {
        test.tenTimesTheBillTakesAboutTenTimesTheWorkAndMemory(
            (String) each[0], (BillShape) each[1], (boolean) each[2]);
      }
    }
  }

  static Stream<Arguments> formsAndShapes() {
    return Stream.of(
            "upstream part top",
            "where-used part leaf maker a",
            "expiring part top days 3650",
            "quantities part top",
            "portfolio",
            "products",
            "portfolio-expiring days 3650")
        .flatMap(
            form ->
                Stream.of(BillShape.values())
                    .flatMap(
                        shape ->
                            Stream.of(
                                arguments(form, shape, true), arguments(form, shape, false))));
  }

  private static Map<String, Long> costs(
      String form, BillShape shape, boolean isCertified, int size) {
    var forms = new Forms(RULES + bill(shape, size) + (isCertified ? SITE : ""));
    String[] words = form.split(" ", -1);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocated = threads.getCurrentThreadAllocatedBytes();
    Forms.Filled filled =
        forms.fill(forms.form(words[0], Arrays.copyOfRange(words, 1, words.length)));
    Verdict verdict = filled.answer().verdict();
    var fuel = new AtomicLong();
    Fuel.runPaidBy((steps, _) -> fuel.addAndGet(steps), () -> allRows(filled.summary()));
    assertThat(verdict.missing()).isEmpty();
    return Map.of(
        "tuples shipped", verdict.stats().tuplesShipped(),
        "the summary's fuel", fuel.get(),
        "bytes allocated", threads.getCurrentThreadAllocatedBytes() - allocated);
  }

  /** Only by spending fuel does a proof hand on its core, or end at a deadline or a hang-up. */
  @Test
  void theGroundsOfAPortfoliosRowAreFoundWithFuelInProportion() {
    assertThat(stepsToGrounds(1000)).isBetween(1000L, 20 * stepsToGrounds(100));
  }

  private static long stepsToGrounds(int size) {
    String rules = SITE + bill(BillShape.HUB, size);
    var forms = new Forms(RULES + rules);
    Value[] row =
        forms.fill(forms.form("portfolio")).summary().rows(List.of()).findFirst().orElseThrow();
    return steps(
        rules,
        summary -> assertThat(((Findings) summary).grounds(row, List.of())).contains("leaf"),
        "portfolio");
  }

  private static String bill(BillShape shape, int size) {
    var text = new StringBuilder("part(P) :- bom(P, _, _, _).");
    shape
        .lines(size)
        .forEach(line -> text.append("bom(%s, %s, a, 1).".formatted(line.assembly(), line.part())));
    return text.toString();
  }

  private static void assertLinear(IntFunction<String> rules, String form, String... parameters) {
    long small = steps(rules.apply(300), FormWorkTest::allRows, form, parameters);
    assertThat(steps(rules.apply(900), FormWorkTest::allRows, form, parameters))
        .isBetween(2 * small, 4 * small)
        .isPositive();
  }

  private static void allRows(Summary summary) {
    assertThat(summary.rows(List.of()).toList()).isNotEmpty();
  }

  private static long steps(
      String rules, Consumer<Summary> work, String form, String... parameters) {
    var forms = new Forms(RULES + rules);
    Summary summary = forms.fill(forms.form(form, parameters)).summary();
    var spent = new AtomicLong();
    Fuel.runPaidBy((steps, _) -> spent.addAndGet(steps), () -> work.accept(summary));
    return spent.get();
  }

  private static String repeated(int times, String text) {
    var all = new StringBuilder();
    for (int i = 0; i < times; i++) {
      all.append(text.replace("#", "" + i));
    }
    return all.toString();
  }
}
