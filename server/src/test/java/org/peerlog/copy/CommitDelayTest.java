package org.peerlog.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitDelayTest {
  private static final long MILLI = 1_000_000;
  private static final long LONG_AGO = -1000 * MILLI;

  private long now;
  private final CommitDelay delay = new CommitDelay(Duration.ofMillis(20), () -> now);

  @Test
  void aSteadyStreamWaitsButNotAnOwnerWhoWritesAsFastAsItIsAnswered() {
    assertThat(arrives(0)).isFalse();
    for (int wait = 0; wait < 100; wait++) {
      assertThat(arrives(5)).isTrue();
      assertThat(delay.holds(now - MILLI)).isFalse();
      assertThat(arrives(15)).isTrue();
      endWait();
    }
  }

  @Test
  void rareWritesNeverWait() {
    for (int write = 0; write < 100; write++) {
      assertThat(arrives(100)).isFalse();
    }
  }

  @Test
  void clientsThatAwaitEachReplyLoseLittleTime() {
    long waited = 0;
    while (now < 60_000 * MILLI) {
      boolean isHeld = arrives(2);
      if (arrives(1) || isHeld) {
        waited += delay.remainingNanos();
        endWait();
      }
    }
    assertThat(waited).isPositive().isLessThan(now / 20);
  }

  private boolean arrives(long afterMillis) {
    now += afterMillis * MILLI;
    return delay.holds(LONG_AGO);
  }

  private void endWait() {
    now += delay.remainingNanos();
    delay.ended();
  }
}
