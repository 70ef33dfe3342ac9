package org.peerlog.datalog.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.plan.compiler.Planner;

/** Which relations are evaluated on the stack, with no tables. */
class NestingTest {
  @Test
  void aMembersOwnLayersUnderTheStandardRulesLeaveItsEvidenceSelfContained() {
    String own = "objection(P, held) :- r5(P). top(P) :- evidence(P, _, _, _, _, _, _).";
    assertThat(isSelfContained(StandardRules.text() + layers(5, 0) + own + ".mode top(+).", "top"))
        .isTrue();
  }

  @Test
  void longRulesNestOnlySixDeepAndShortOnesSixteen() {
    assertThat(isSelfContained(layers(20, 200), "r5")).isTrue();
    assertThat(isSelfContained(layers(20, 200), "r6")).isFalse();
    assertThat(isSelfContained(layers(20, 0), "r15")).isTrue();
    assertThat(isSelfContained(layers(20, 0), "r16")).isFalse();
  }

  private static String layers(int count, int tests) {
    var text = new StringBuilder(".decl r0(p: text).");
    for (int i = 1; i <= count; i++) {
      text.append(" r%d(P) :- r%d(P)%s. ".formatted(i, i - 1, ", P != x".repeat(tests)));
    }
    return text.toString();
  }

  private static boolean isSelfContained(String rules, String relation) {
    var goal = new Goal(relation, new Adornment(new byte[] {Adornment.BOUND}), Evidence.NONE);
    return requireNonNull(new Planner(Program.parse(rules)).plan(goal)).isSelfContained();
  }
}
