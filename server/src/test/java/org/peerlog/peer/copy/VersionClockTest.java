package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VersionClockTest {
  private static final long NOW = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aSecondRestoreGoesOnAboveTheWritesThatFollowedTheFirst() {
    long first = VersionClock.unusedVersion(7, NOW, random);

    assertThat(VersionClock.unusedVersion(7, NOW + 1000, random)).isGreaterThan(first + 50_000);
    assertThat(Long.toString(first)).hasSize(15);
  }

  @Test
  void twoRestoresStayFarApartThoughTheClockIsBehindTheBackup() {
    long backup = VersionClock.unusedVersion(7, NOW, random);
    long first = VersionClock.unusedVersion(backup, 0, random);
    long second = VersionClock.unusedVersion(backup, 0, random);

    assertThat(Math.min(first, second)).isGreaterThan(backup + 1_000_000_000);
    assertThat(Math.abs(first - second)).isGreaterThan(1_000_000_000);
  }
}
