package org.peerlog.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CollectorPausesTest {
  private long paused = 12_345;
  private long now = -1_000_000;
  private final CollectorPauses pauses = new CollectorPauses(() -> paused);

  @Test
  void shortPausesNowAndThenHoldNothingBack() {
    for (int i = 0; i < 100; i++) {
      assertThat(backoffAfter(200, 20)).isZero();
    }
  }

  @Test
  void workThatCausesPausesIsHeldToAFifthOfTheTimeInThem() {
    long began = now;
    long backoff = 0;
    for (int i = 0; i < 100; i++) {
      backoff = backoffAfter(backoff + 10, 30);
    }
    assertThat(100 * 30.0 / (now - began)).isBetween(0.19, 0.21);
  }

  @Test
  void aVeryLongPauseIsNotRepaidInFull() {
    assertThat(backoffAfter(10, 2000)).isEqualTo(250);
  }

  private long backoffAfter(long runMillis, long pauseMillis) {
    now += runMillis;
    assertThat(pauses.totalMillis(now)).isEqualTo(paused);
    now += pauseMillis;
    paused += pauseMillis;
    return pauses.backoffMillis(now);
  }
}
