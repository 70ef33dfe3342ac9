package org.peerlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** {@code -Dseed=N} replays one seed, and {@code -Dseeds=N} sets how many the long run tries. */
class SimulationTest {
  @Test
  void nothingAcknowledgedOrReadIsEverLostOrChanged() {
    Long seed = Long.getLong("seed");
    if (seed != null) {
      run(seed);
    } else {
      int seeds = 2000;
      assertThat(runAll(0, seeds)).as("writes acknowledged").isGreaterThan(5L * seeds);
    }
  }

  @Test
  @Tag("long")
  void norOverManyMoreSeeds() {
    long seeds = Long.getLong("seeds", 50_000);
    assertThat(runAll(2000, seeds)).as("writes acknowledged").isGreaterThan(5 * seeds);
  }

  @Test
  void twoHistoriesAreNeverSettledByLosingAWrite() {
    int seeds = 2000;
    long conflicts = LongStream.range(0, seeds).parallel().map(SimulationTest::runLostDisks).sum();
    assertThat(conflicts).as("meetings of two acknowledged histories").isGreaterThan(seeds);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(LongStream.range(0, 20).map(SimulationTest::run).toArray())
        .containsExactly(LongStream.range(0, 20).map(SimulationTest::run).toArray());
  }

  private static long runAll(long first, long seeds) {
    return LongStream.range(first, first + seeds).parallel().map(SimulationTest::run).sum();
  }

  private static int runLostDisks(long seed) {
    try {
      return new LostDisksSimulation(seed).run();
    } catch (RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
  }

  private static int run(long seed) {
    try {
      var _ = new Simulation(seed).runEpisodes();
      var _ = new Simulation(seed).runEpisodesAtThePrimary();
      var _ = new Simulation(seed).runFullStorm();
      return new Simulation(seed).run();
    } catch (RuntimeException e) {
      throw new AssertionError("-Dseed=" + seed + ": " + e.getMessage(), e);
    }
  }
}
