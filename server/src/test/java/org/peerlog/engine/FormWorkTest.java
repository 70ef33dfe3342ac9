package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.engine.Forms.RULES;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.peerlog.form.Summary;
import org.peerlog.memory.Fuel;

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
