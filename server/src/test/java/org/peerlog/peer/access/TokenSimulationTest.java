package org.peerlog.peer.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code -Dfirst=N -Dseeds=M} chooses other seeds, and {@code -Dtrace=true} adds each state to a
 * failure's story. Most of its time goes into syncs.
 */
class TokenSimulationTest {
  @Test
  @Tag("long")
  void noMoveOrBadDiskRevivesOrLosesAToken(@TempDir Path folder) throws IOException {
    long first = Long.getLong("first", 0);
    long seeds = Long.getLong("seeds", 40);
    long revocations = 0;
    for (long seed = first; seed < first + seeds; seed++) {
      try {
        revocations += new TokenSimulation(seed, folder.resolve("seed-" + seed)).run();
      } catch (RuntimeException e) {
        throw new AssertionError("-Dfirst=" + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(revocations).isGreaterThan(seeds);
  }
}
