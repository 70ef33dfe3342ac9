package org.peerlog.datalog.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;

class HoldBackTest {
  private static final long AUDIT_MILLIS = 10_000;
  private static final long PORTFOLIO_MILLIS = 180_000;
  private static final int HERE = -1;

  private final MemoryBudget budget = new MemoryBudget(64 << 20);

  @Test
  void largePortfoliosHoldBackOnlyMoreOfTheirOwnKind() {
    fill(4, PORTFOLIO_MILLIS);

    assertThat(open(PORTFOLIO_MILLIS, HERE).shouldHoldBack()).isTrue();
    assertThat(open(AUDIT_MILLIS, HERE).shouldHoldBack()).isFalse();
    assertThat(open(PORTFOLIO_MILLIS, 7).shouldHoldBack()).isFalse();
  }

  @Test
  void aFloodOfSmallQueriesHoldsBackEveryKind() {
    fill(500, AUDIT_MILLIS);

    assertThat(open(AUDIT_MILLIS, HERE).shouldHoldBack()).isTrue();
    assertThat(open(PORTFOLIO_MILLIS, 7).shouldHoldBack()).isTrue();
  }

  private void fill(int queries, long allowedMillis) {
    for (int i = 0; i < queries; i++) {
      open(allowedMillis, HERE).reserve(budget.limitBytes() * 3 / 5 / queries);
    }
  }

  private MemoryAccount open(long allowedMillis, int origin) {
    MemoryAccount account = budget.open(new Asker(0, "nightly"));
    account.allowedFor(allowedMillis);
    account.causedBy(origin, origin);
    return account;
  }
}
