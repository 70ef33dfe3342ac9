package org.peerlog.node.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.value.MalformedException;

class OneWayDelayTest {
  private static final byte[] FRAME = {1, 2, 3};

  private final OneWayDelay transit = new OneWayDelay();

  @ParameterizedTest
  @ValueSource(longs = {0, -7, 32_700, 65_500, -987_654_321})
  void queueingIsToldFromDistanceWhateverTheClocksSay(long offset) {
    for (long now = 0; now < 200_000; now += 1000) {
      assertThat(heldUp(offset, 20, now)).isZero();
      assertThat(heldUp(offset, 320, now + 500)).isBetween(295L, 300L);
    }
  }

  @Test
  void aLongerRouteIsSoonTakenForDistance() {
    heldUp(0, 1, 0);
    for (long now = 1000; now <= 60_000; now += 1000) {
      heldUp(0, 50, now);
    }
    assertThat(heldUp(0, 50, 61_000)).isZero();
  }

  @Test
  void aNodeThatWasLostMayComeBackWithAnotherClock() {
    heldUp(0, 1, 0);
    transit.forget(1);
    assertThat(heldUp(-5000, 1, 1000)).isZero();
  }

  @Test
  void aFrameTooShortForAStampIsMalformed() {
    assertThatThrownBy(() -> transit.open(1, new byte[1], 0))
        .isInstanceOf(MalformedException.class);
  }

  private long heldUp(long offset, long travelMillis, long now) {
    OneWayDelay.Arrival arrival =
        transit.open(1, OneWayDelay.stamp(FRAME, now - travelMillis + offset), now);
    assertThat(arrival.frame()).isEqualTo(FRAME);
    return now - arrival.dueAt();
  }
}
