package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace(400);

  @Test
  void aChainNeverRests() {
    for (int hops = 0; hops < 1000; hops += 2) {
      assertThat(restAfter(hops)).isZero();
    }
  }

  @Test
  void messagesSideBySideEarnABoundedRest() {
    restAfter(3);
    long first = restAfter(3);
    for (int i = 0; i < 1000; i++) {
      pace.heard(2);
    }
    assertThat(first).isPositive();
    assertThat(restAfter(3)).isGreaterThan(first).isLessThan(50);
  }

  @Test
  void aLoopThatOutlastsTheWidePartSoonRunsAtFullSpeed() {
    for (int i = 0; i < 1000; i++) {
      restAfter(3);
    }
    long total = 0;
    for (int hops = 4; hops < 1000; hops++) {
      total += restAfter(hops);
    }
    assertThat(total).isLessThan(50);
  }

  private long restAfter(int hops) {
    pace.heard(hops);
    pace.finished(0);
    return pace.restsUntil();
  }

  @Test
  void aSmallConsortiumNeverRests() {
    var few = new Pace(12);
    few.heard(3);
    few.heard(3);
    few.finished(100);
    assertThat(few.restsUntil()).isEqualTo(100);
  }
}
