package org.peerlog.datalog.memory;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.peerlog.KnownBug;
import org.peerlog.datalog.fairness.Asker;

/** Member 0, on node 0, holds a tenth of a node. Member 3, on node 6, fills it with small sites. */
class BorrowedShareTest {
  private final MemoryBudget budget = new MemoryBudget(1 << 24);

  @Test
  void aFloodInAMembersOwnNameCostsAnotherNothing() {
    assertHonestQuerySurvives(3);
  }

  @Test
  @KnownBug(id = "B1622", cause = "a site is charged to the origin that its first call names")
  void norDoesOneInTheOthersName() {
    assertHonestQuerySurvives(0);
  }

  private void assertHonestQuerySurvives(int namedMember) {
    MemoryAccount honest = budget.open(new Asker(0, "auditor"));
    honest.causedBy(0, 0);
    honest.reserve(budget.limitBytes() / 10);
    for (int i = 0; budget.revocations() == 0; i++) {
      MemoryAccount site = budget.open(new Asker(namedMember, "token" + i));
      site.causedBy(6, 2 * namedMember);
      site.reserve(budget.limitBytes() / (100 + i));
    }
    assertThatCode(() -> honest.reserve(budget.limitBytes() / 50)).doesNotThrowAnyException();
  }
}
