package org.peerlog.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuantityTotalsTest {
  @Test
  void twoBranchesOfTwentyRivetsNeedForty() {
    assertThat(totals("K left 1", "K right 1", "left rivet 20", "right rivet 20"))
        .containsExactly("left 1", "right 1", "rivet 40");
  }

  @Test
  void aSharedSubAssemblyCountsForEveryUseAndDecimalsStayExact() {
    assertThat(
            totals("rib glue 0.1", "wing rib 10", "K wing 2", "K rib 3", "K glue 0.2", "K rib 3"))
        .containsExactly("glue 2.8", "rib 26", "wing 2");
  }

  @Test
  void aLoopLeavesNoTotalInOrBelowItAndSparesTheRest() {
    assertThat(
            totals("K bolt 4", "K billet 1", "billet scrap 0.2", "scrap billet 1", "scrap flux 1"))
        .containsExactly(
            "billet no total: billet contains itself",
            "bolt 4",
            "flux no total: billet contains itself",
            "scrap no total: billet contains itself");
  }

  @Test
  void aProductThatContainsItselfHasNoTotals() {
    assertThat(totals("K K 1", "K bolt 4"))
        .containsExactly("K no total: K contains itself", "bolt no total: K contains itself");
  }

  /** Each line is an assembly, a part and a quantity. */
  private static List<String> totals(String... lines) {
    List<List<Object>> rows =
        Stream.of(lines)
            .map(line -> line.split(" ", 3))
            .map(cell -> List.<Object>of(cell[0], "a", cell[1], "a", new BigDecimal(cell[2])))
            .toList();
    return new QuantityTotals("K", "a", rows)
        .rows().stream().map(row -> row.get(0) + " " + row.get(2)).toList();
  }
}
