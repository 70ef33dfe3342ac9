package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A new JVM's event loop in virtual time: it reads a query in 40 ms, and refuses one in 2 ms. */
class SlowStartTest {
  private int connections = 60;
  private int reported;
  private final Crowd restarted =
      new Crowd(() -> connections, new SlowStart(() -> connections, () -> reported++, 0));
  private long now;
  private long longestWait;
  private int read;
  private int refused;

  @Test
  void aCrowdOfAFewTokensLeavesALoopWithNoSlowStartOverASecondBehind() {
    serve(new Crowd(() -> connections, null), 3000, 5);
    assertThat(longestWait).isGreaterThan(1000);
  }

  @Test
  void aRestartedNodeKeepsUpWithACrowdAndStillReadsSomeOfIt() {
    serve(restarted, 10_000, 5);
    assertThat(longestWait).isLessThan(300);
    assertThat(read).isGreaterThan(40);
    assertThat(reported).as("refusals that admission hears of").isEqualTo(refused);
  }

  @Test
  void aLightLoadOnManyConnectionsIsNotRefused() {
    serve(restarted, 10_000, 100);
    assertThat(refused).isZero();
  }

  @Test
  void aFewClientsThatWaitedForARestartedNodeAreNotRefused() {
    connections = 8;
    serve(restarted, 8, 1);
    assertThat(refused).isZero();
  }

  @Test
  void aBurstAfterTheFirstSecondsMeetsNoSlowStart() {
    now = 6000;
    serve(restarted, 1000, 5);
    assertThat(reported).isZero();
  }

  @Test
  void aLastingFloodDoesNotKeepTheSlowStartGoing() {
    serve(restarted, 15_000, 5);
    reported = 0;
    serve(restarted, 1000, 5);
    assertThat(reported).isZero();
  }

  private void serve(Crowd crowd, long millis, long gapMillis) {
    long began = now;
    for (int query = 0; query * gapMillis < millis; query++) {
      long cameAt = began + query * gapMillis;
      now = Math.max(now, cameAt);
      longestWait = Math.max(longestWait, now - cameAt);
      if (crowd.refuses(query % 8, now - cameAt, now)) {
        refused++;
        now += 2;
      } else {
        read++;
        now += 40;
        crowd.wasRead(query % 8, 40, now);
      }
    }
  }
}
