package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.datalog.engine.TangledConsortium.DAYS;
import static org.peerlog.datalog.engine.TangledConsortium.NAMES;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Findings;

/**
 * Holds every form of many products, each look ahead and each proof to the products' own audits.
 * {@code -Dforms.seeds=3000} tries more than the usual few, and {@code -Dseed=7} replays one.
 */
class OwnAuditsTest {
  /** What an audit says of a part, over all its suppliers. */
  private record Judged(boolean isOpen, Set<String> reasons) {
    static Judged of(String result, String reasons) {
      return new Judged(result.equals("finding"), new TreeSet<>(List.of(reasons.split(" "))));
    }

    Judged and(Judged other) {
      Set<String> all = new TreeSet<>(reasons);
      all.addAll(other.reasons);
      return new Judged(isOpen || other.isOpen, all);
    }
  }

  static IntStream seeds() {
    return Integer.getInteger("seed") instanceof Integer seed
        ? IntStream.of(seed)
        : IntStream.range(0, Integer.getInteger("forms.seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyFormGivesEachProductItsOwnAudit(int seed) {
    var consortium = new TangledConsortium(new SplittableRandom(seed));
    Forms unwaived = consortium.after(0);
    List<List<String>> seen = new ArrayList<>();
    unwaived.ask("portfolio").rows().forEach(row -> seen.add(cells(row, 0, 1, 9)));
    unwaived.ask("upstream", "part", "p").rows().forEach(row -> seen.add(cells(row, 0, 1, 8)));
    consortium.waiveSome(seen);

    Forms forms = consortium.after(0);
    Forms.Result portfolio = forms.ask("portfolio");
    Forms.Result ahead = forms.ask("portfolio-expiring", "days", "" + DAYS);
    List<String> results = forms.ask("products").columns(0, 1, 2);
    assertThat(portfolio.missing()).isEmpty();
    assertThat(portfolio.columns(5)).doesNotContain("0");
    List<Forms> later = IntStream.rangeClosed(1, DAYS).mapToObj(consortium::after).toList();
    for (String product : NAMES) {
      Map<String, Judged> own = ownAudit(forms, product);
      assertThat(share(portfolio, product)).as(product).isEqualTo(own);
      assertThat(share(forms.ask("upstream.findings", "part", product), product)).isEqualTo(own);
      long open = own.values().stream().filter(Judged::isOpen).count();
      assertThat(results).contains("%s|%s|%d".formatted(product, open > 0 ? "fail" : "pass", open));

      Forms.Result due = forms.ask("expiring", "part", product, "days", "" + DAYS);
      assertThat(share(ahead, product).keySet()).hasSameElementsAs(due.columns(0, 1));
      for (int day = 1; day <= DAYS; day++) {
        checkForeseen(due, ownAudit(later.get(day - 1), product), day);
      }
    }
    checkProofs(forms);
  }

  private static void checkForeseen(Forms.Result due, Map<String, Judged> then, int day) {
    List<String> warned =
        due.rows().stream()
            .filter(row -> row.get(5).equals("finding") || Integer.parseInt(row.get(3)) < day)
            .map(row -> row.get(0) + "|" + row.get(1))
            .toList();
    assertThat(then)
        .allSatisfy(
            (part, judged) ->
                assertThat(!judged.isOpen || warned.contains(part))
                    .as("on day %d, but %s", day, due.rows())
                    .isTrue());
  }

  private static void checkProofs(Forms forms) {
    var portfolio = (Findings) forms.fill(forms.form("portfolio")).summary();
    for (Value[] row : portfolio.rows(List.of()).toList()) {
      String grounds = requireNonNull(portfolio.grounds(row, List.of()));
      assertThat(forms.peers.asAuditor(grounds).cells).as(grounds).hasSize(1);
    }
  }

  private static Map<String, Judged> ownAudit(Forms forms, String product) {
    Map<String, Judged> found = new TreeMap<>();
    for (List<String> row : forms.ask("upstream", "part", product).rows()) {
      if (!row.get(6).equals("pass")) {
        found.put(row.get(0) + "|" + row.get(1), Judged.of(row.get(6), row.get(8)));
      }
    }
    return found;
  }

  private static Map<String, Judged> share(Forms.Result portfolio, String product) {
    Map<String, Judged> found = new TreeMap<>();
    for (List<String> row : portfolio.rows()) {
      if (List.of(row.get(6).split(", ", -1)).contains(product)) {
        found.merge(row.get(0) + "|" + row.get(1), Judged.of(row.get(7), row.get(9)), Judged::and);
      }
    }
    return found;
  }

  private static List<String> cells(List<String> row, int... columns) {
    return IntStream.of(columns).mapToObj(row::get).toList();
  }
}
