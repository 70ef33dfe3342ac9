package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.peerlog.peer.mesh.Liveness.Step;
import org.peerlog.peer.mesh.socket.WakingClock;

/** The detector's timing, on a made-up clock whose unit is a millisecond. */
class LivenessTest {
  private static final long SUSPICION = 250;
  private static final long PATIENCE = 1000;
  private static final long TICK = 50;

  private final Liveness liveness = new Liveness(SUSPICION, PATIENCE, 0);

  @Test
  void aQuietLinkIsPingedAtOnceAndGivenTheWholePatience() {
    assertThat(liveness.step(5000)).isEqualTo(Step.REST);
    liveness.ask(5000);
    assertThat(liveness.step(5000)).isEqualTo(Step.PING);
    assertThat(liveness.step(5999)).isEqualTo(Step.WAIT);
    assertThat(liveness.step(6000)).isEqualTo(Step.GIVE_UP);
  }

  @Test
  void aSilentNodeIsSuspectedLongBeforeItIsGivenUp() {
    ping(5000);
    assertThat(liveness.isSuspect(5249)).isFalse();
    assertThat(liveness.isSuspect(5250)).isTrue();
    assertThat(liveness.step(5250)).isEqualTo(Step.WAIT);
  }

  @Test
  void aNodeLagsOnlyWhileMostOfItsPongsAreFarLaterThanItsDistance() {
    liveness.kernelMeasuredLeast(40);
    assertThat(lagsAfter(45, 900, 60, 80, 900, 45, 60, 80)).isFalse();
    assertThat(lagsAfter(150, 45, 150, 150, 150, 150)).isTrue();
    assertThat(lagsAfter(45, 45, 45)).isFalse();
  }

  @Test
  void aNodeThatRunsOnlyInBurstsIsFoundToLagWithinTwoSeconds() {
    liveness.kernelMeasuredLeast(1);
    long now = 0;
    for (; !liveness.isLagging() && now < 10_000; now++) {
      if (now % 150 == 0) {
        liveness.heard(1, now);
        liveness.ponged(now);
      }
      if (now % 100 == 20) {
        liveness.ask(now);
      }
      if (now % TICK == TICK - 5) {
        var _ = liveness.step(now);
      }
    }
    assertThat(now).isLessThan(2000);
  }

  private boolean lagsAfter(long... roundTrips) {
    for (long roundTrip : roundTrips) {
      ping(5000);
      liveness.ponged(5000 + roundTrip);
    }
    return liveness.isLagging();
  }

  @Test
  void distanceIsAllowedFor() {
    ping(1000);
    liveness.ponged(1200);
    ping(2000);
    assertThat(liveness.isSuspect(2649)).isFalse();
    assertThat(liveness.isSuspect(2650)).isTrue();
  }

  @Test
  void aRouteThatHasGrownLongerIsAllowedForAtOnce() {
    ping(1000);
    liveness.ponged(1001);
    ping(2000);
    liveness.kernelMeasured(45);
    assertThat(liveness.isSuspect(2339)).isFalse();
    assertThat(liveness.isSuspect(2340)).isTrue();
  }

  @Test
  void stallsInARowDoNotPassForDistance() {
    ping(1000);
    liveness.ponged(1000);
    for (long now = 2000; now < 5000; now += 1000) {
      ping(now);
      assertThat(liveness.isSuspect(now + SUSPICION)).isTrue();
      liveness.ponged(now + 900);
    }
  }

  @Test
  void oneProbeJustAfterTheLastByteIsNotForgotten() {
    liveness.ask(0);
    long now = 0;
    while (liveness.step(now) != Step.GIVE_UP && now < 10 * PATIENCE) {
      now += TICK;
    }
    assertThat(now).isBetween(PATIENCE, 1200L);
  }

  @Test
  void bytesPostponeTheVerdictButOnlyAPongEndsTheProbe() {
    liveness.ask(1000);
    assertThat(liveness.step(1000)).isEqualTo(Step.PING);
    for (long now = 1900; now <= 10_000; now += 900) {
      assertThat(liveness.step(now)).isEqualTo(Step.WAIT);
      liveness.heard(1, now);
    }
    assertThat(liveness.step(11_000)).isEqualTo(Step.GIVE_UP);
    liveness.ponged(11_000);
    assertThat(liveness.step(11_000)).isEqualTo(Step.REST);
  }

  @Test
  void aBusyLinkThatIsProbedWithoutPauseIsPingedAboutOnceASecond() {
    int pings = 0;
    for (long now = 0; now < 10_000; now += TICK) {
      liveness.heard(100, now);
      liveness.ask(now);
      if (liveness.step(now) == Step.PING) {
        pings++;
        liveness.ponged(now);
      }
    }
    assertThat(pings).isBetween(9, 10);
  }

  @Test
  void onlyASteadyOneWayStreamIsAcknowledged() {
    assertThat(liveness.heard(100_000, 5000)).as("a lone frame").isFalse();
    assertThat(liveness.heard(1000, 5300)).isTrue();
    assertThat(liveness.heard(100_000, 5400)).isFalse();
    liveness.wrote();
    assertThat(liveness.heard(100_000, 5700)).as("our own frames say as much").isFalse();
  }

  @Test
  void ourOwnPauseIsNotHeldAgainstTheOtherNode() {
    var real = new AtomicLong(1000);
    var clock = new WakingClock(real::get, 2 * TICK);
    clock.tick(/* anotherIsDue= */ true);
    liveness.ask(clock.now());
    assertThat(liveness.step(clock.now())).isEqualTo(Step.PING);

    real.addAndGet(60_000);
    int ticks = 0;
    for (; liveness.step(clock.now()) == Step.WAIT; ticks++) {
      clock.tick(/* anotherIsDue= */ true);
      real.addAndGet(TICK);
    }
    assertThat(ticks * TICK).as("time awake after the pause").isEqualTo(PATIENCE - 2 * TICK);
  }

  private void ping(long now) {
    liveness.ask(now);
    assertThat(liveness.step(now)).isEqualTo(Step.PING);
  }
}
