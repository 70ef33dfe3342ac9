package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrameAllowanceTest {
  private final FrameAllowance allowance = new FrameAllowance();

  @Test
  void aFloodGetsATenthOfTheTimeAndAnotherNodeIsNotHeldBack() {
    long used = 0;
    for (long now = 0; now < 100_000; now++) {
      if (!allowance.isSpent(1, false, now)) {
        allowance.charge(1, 1, now);
        used++;
      }
      allowance.charge(2, now % 20 == 0 ? 1 : 0, now);
      assertThat(allowance.isSpent(2, true, now)).isFalse();
    }
    assertThat(used).isBetween(10_000L, 10_200L);
  }

  @Test
  void oneFrameThatMetAPauseOfTheProcessIsForgiven() {
    allowance.charge(1, 5000, 0);
    assertThat(allowance.isSpent(1, true, 0)).isFalse();
  }
}
