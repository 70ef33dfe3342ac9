package org.peerlog.supply.form;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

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

  @Test
  void aTotalThatNoNumberCanHoldIsNotGiven() {
    assertThat(totals("K wing 9000000000000", "wing rib 9000000000000", "rib glue 1"))
        .containsExactly(
            "glue no total: a quantity is negative or too large",
            "rib no total: a quantity is negative or too large",
            "wing 9000000000000");
  }

  @Test
  void aNegativeLineCannotCancelAnother() {
    assertThat(totals("K bolt 10", "K pump 1", "pump bolt -10"))
        .containsExactly("bolt no total: a quantity is negative or too large", "pump 1");
  }

  /** Each line is an assembly, a part and a quantity. A part that has no lines is raw. */
  private static List<String> totals(String... lines) {
    Value maker = Value.of("a");
    var totals =
        new QuantityTotals(Value.of("K"), maker, false, _ -> false, JudgementTest.memory(1 << 20));
    for (String line : lines) {
      String[] cell = line.split(" ", 3);
      Value quantity = requireNonNull(Numeric.parse(cell[2]));
      Value part = Value.of(cell[1]);
      totals.add(
          Row.of(
              Value.of(TotalsQuery.LINE), Value.of(cell[0]), maker, part, maker, quantity, maker));
      if (Stream.of(lines).noneMatch(other -> other.startsWith(part + " "))) {
        totals.add(
            Row.of(
                Value.of(TotalsQuery.BASIS),
                part,
                maker,
                Value.of("raw"),
                Value.of(0),
                Value.of(0)));
      }
    }
    return totals.rows(List.of()).map(row -> row[0] + " " + row[2]).sorted().toList();
  }
}
