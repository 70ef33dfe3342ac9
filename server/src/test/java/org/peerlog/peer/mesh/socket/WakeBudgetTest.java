package org.peerlog.peer.mesh.socket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WakeBudgetTest {
  private static final long MICROSECOND = 1000;
  private static final long SECOND = 1_000_000_000;

  private final WakeBudget budget = new WakeBudget(0);

  @Test
  void aBurstOfFramesAtAQuietNodeIsNotDelayed() {
    for (long frame = 0; frame < 400; frame++) {
      assertThat(budget.restNanos(frame * 10 * MICROSECOND)).isZero();
    }
  }

  @Test
  void aSteadyFloodIsTakenInBeatsOfAMillisecond() {
    int wakeUps = 0;
    for (long now = 0; now < 10 * SECOND; wakeUps++) {
      long rest = budget.restNanos(now);
      assertThat(rest).isLessThanOrEqualTo(1000 * MICROSECOND);
      now += rest + 50 * MICROSECOND;
    }

    assertThat(wakeUps).isBetween(10_000, 10_600);
  }
}
