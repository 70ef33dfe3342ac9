package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.datalog.engine.Forms.RULES;
import static org.peerlog.datalog.engine.Forms.assembly;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.KnownBug;
import org.peerlog.supply.form.Form;

/** The buyer a lists c in `outside`, and vouches for it. Then c joins. */
class ChangedMembersTest {
  private static final String BUYER =
      assembly("wing", "bolt", "c")
          + "outside(c). raw(bolt). site_certificate(c, \"AS9100\", n, i, 2020-01-01, 2030-01-01).";

  private final Forms before = new Forms(BUYER, RULES);
  private final Forms after = new Forms(BUYER, RULES, RULES);

  private static List<String> rows(Forms forms, Form form) {
    Forms.Filled filled = forms.fill(form);
    return filled
        .summary()
        .rows(filled.answer().verdict().missing())
        .map(row -> List.of(row).toString())
        .toList();
  }

  @Test
  void aFormIsRepeatedAmongItsOwnMembers() {
    for (String name : List.of("upstream", "upstream.findings")) {
      Form first = before.form(name, "part", "wing");
      Form later = after.form(name, "part", "wing");
      assertThat(rows(after, later.amongFirst(first.admitted())))
          .isEqualTo(rows(before, first))
          .isNotEqualTo(rows(after, later));
      assertThat(rows(after, later.amongFirst(later.admitted()))).isEqualTo(rows(after, later));
    }
  }

  @Test
  void aNodeThatHasNotHeardOfTheNewcomerRefusesToRepeatItsFinding() {
    int admitted = after.form("portfolio").admitted();
    assertThatThrownBy(() -> before.form("portfolio").amongFirst(admitted))
        .hasMessageContaining("has not heard");
  }

  @Test
  @KnownBug(id = "B3843", cause = "versions do not say who had joined")
  void theVersionsAloneRepeatIt() {
    assertThat(after.ask("portfolio").rows()).isEqualTo(before.ask("portfolio").rows());
  }
}
