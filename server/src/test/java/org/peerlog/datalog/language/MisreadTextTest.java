package org.peerlog.datalog.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.error.InvalidException;

/** New text that would be misread is refused. Rules that are already stored are still read. */
class MisreadTextTest {
  private static final String RELATIONS = "contains(wing, spar). starts_with(wing, root). ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "X = 2027-12",
        "X = 2027/10",
        "X = 11/2027",
        "X = 12-2027",
        "X = 1, contains(upper(wing), spar)",
        "X = 1, not starts_with(wing, (root))",
        "X = count { A : contains(A, _), contains(lower(A), spar) }"
      })
  void itIsRefusedInQueriesAndNewRulesButNotInStoredOnes(String body) {
    String rules = RELATIONS + "p(X) :- " + body + ".";
    assertThatThrownBy(() -> Query.parse("?- " + body + ".", Program.parse(RELATIONS)))
        .isInstanceOf(InvalidException.class);
    assertThatThrownBy(() -> Program.parseNew(rules)).isInstanceOf(InvalidException.class);
    assertThat(Program.parse(rules).relation("p")).isNotNull();
  }

  @Test
  void arithmeticAndTheBuiltInTestsStillWork() {
    String rules =
        "p(2027-12-01). q(X) :- X = 2027 - 12 + 2027-13 + 2027-120 + 2027-12.75 + 12027-12,"
            + " contains(upper(wing), \"IN\").";
    assertThat(Program.parseNew(rules).relations()).hasSize(2);
  }
}
