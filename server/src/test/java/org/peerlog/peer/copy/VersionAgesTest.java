package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VersionAgesTest {
  private long nowMillis;
  private final VersionAges ages = new VersionAges(() -> nowMillis);

  @Test
  void aVersionIsAsOldAsTheFirstServedOneThatIsNoEarlier() {
    serveForTenMillis(3);
    serveForTenMillis(6);
    serveForTenMillis(6);

    assertThat(ages.millisOf(2)).isEqualTo(30);
    assertThat(ages.millisOf(3)).isEqualTo(30);
    assertThat(ages.millisOf(4)).isEqualTo(20);
    assertThat(ages.millisOf(6)).isEqualTo(20);
    assertThat(ages.millisOf(7)).isZero();
  }

  @Test
  void aVersionNumberThatIsUsedAgainIsNew() {
    serveForTenMillis(5);
    serveForTenMillis(0);
    serveForTenMillis(5);

    assertThat(ages.millisOf(5)).isEqualTo(10);
  }

  @Test
  void aForgottenVersionSeemsYoungerThanItIs() {
    int last = 3 * VersionAges.MOST_VERSIONS;
    for (int version = 1; version <= last; version++) {
      serveForTenMillis(version);
    }

    int kept = VersionAges.MOST_VERSIONS / 2;
    assertThat(ages.millisOf(last - kept + 1)).isEqualTo(10L * kept);
    assertThat(ages.millisOf(1)).isBetween(10L * kept, 10L * VersionAges.MOST_VERSIONS);
  }

  private void serveForTenMillis(long version) {
    ages.serve(version, /* keepsEarlier= */ true);
    nowMillis += 10;
  }
}
