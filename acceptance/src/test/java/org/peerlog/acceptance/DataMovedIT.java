package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerlog.acceptance.harness.KeelworksCluster;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.graph.Scale;

/**
 * With 400 peers and loops, a question reads and ships at most twice the facts that it needs. Two
 * million facts are enough for hubs, product lines and great loops of their full size.
 */
@Tag("long")
class DataMovedIT {
  private static final Keelworks WORLD = new Keelworks(11, new Scale(400, 2_000_000));
  private static final double BOUND = 2;

  /** How much a ratio may rise, as the answer grows 100-fold, and still count as flat. */
  private static final double DRIFT = 1.25;

  @SuppressWarnings("NullAway.Init") // Set before any test runs.
  private static KeelworksCluster cluster;

  @BeforeAll
  static void load(@TempDir Path scratch) throws Exception {
    cluster = KeelworksCluster.start(scratch, WORLD, 4);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void dataMovedIsAtMostTwiceTheFactsNeeded(Guard guard) throws Exception {
    assertBounded(cluster.ask(guard.ask(WORLD, Guard.AIRFRAME_TIER, 0)));
  }

  /** The comparisons of two airframes don't hold this yet: see journal/baseline.md. */
  @ParameterizedTest
  @EnumSource(names = {"AUDIT", "LEFT_RECURSIVE", "COUNTS"})
  void theRatioStaysFlatAsTheQuestionGrowsAHundredfold(Guard guard) throws Exception {
    Sample small = cluster.ask(guard.ask(WORLD, 6, 0));
    Sample large = cluster.ask(guard.ask(WORLD, 11, 0));
    assertThat(large.factsNeeded()).isGreaterThan(100 * small.factsNeeded());
    assertBounded(small);
    assertBounded(large);
    assertThat(read(large)).as("read: %s, %s", small, large).isLessThan(DRIFT * read(small));
    assertThat(shipped(large))
        .as("shipped: %s, %s", small, large)
        .isLessThan(DRIFT * shipped(small));
  }

  private static void assertBounded(Sample sample) {
    assertThat(read(sample)).as("read: %s", sample).isPositive().isLessThanOrEqualTo(BOUND);
    assertThat(shipped(sample)).as("shipped: %s", sample).isLessThanOrEqualTo(BOUND);
  }

  private static double read(Sample sample) {
    return (double) sample.work().factsRead() / sample.factsNeeded();
  }

  private static double shipped(Sample sample) {
    return (double) sample.work().tuplesShipped() / sample.factsNeeded();
  }
}
