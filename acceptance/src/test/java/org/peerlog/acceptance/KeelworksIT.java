package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.acceptance.harness.KeelworksCluster;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.report.Outcome;
import org.peerlog.bench.report.Result;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Audits;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Rules;
import org.peerlog.keelworks.graph.Scale;

/** The benchmark's questions on small consortia, judged by its independent checker. */
class KeelworksIT {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void auditsAndGuardsAreExactWhileMembersWrite(boolean manyLoops, @TempDir Path scratch)
      throws Exception {
    var world = new Keelworks(11, new Scale(12, 6_000, 0, manyLoops));
    try (var cluster = KeelworksCluster.start(scratch, world, 2)) {
      var audits = new Audits(world, Audits.Subjects.ZIPF, 0);
      Schedule schedule = Schedule.steady(audits::next, 15, Duration.ofSeconds(3), 0);
      Result result =
          cluster.driver().run(schedule, new Driver.Conditions(100, KeelworksCluster.DEADLINE));
      // A slow machine may refuse some.
      assertThat(result.samples())
          .allMatch(sample -> sample.hit() || sample.outcome() == Outcome.BUSY)
          .anyMatch(Sample::hit);
      assertThat(result.writing().waitMillis()).isNotEmpty();
      for (Guard guard : Guard.values()) {
        cluster.ask(guard.ask(world, Guard.AIRFRAME_TIER, 0));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STANDARD", "STANDARD_WITH_ADDITIONS"})
  void formAndPlainQueryAreExactUnderTheStandardRules(Rules rules, @TempDir Path scratch)
      throws Exception {
    var world = new Keelworks(11, new Scale(12, 6_000), rules);
    try (var cluster = KeelworksCluster.start(scratch, world, 2)) {
      var audits = new Audits(world, Audits.Subjects.ZIPF, 0);
      Schedule schedule = Schedule.steady(audits::next, 15, Duration.ofSeconds(3), 0);
      Result result =
          cluster.driver().run(schedule, new Driver.Conditions(100, KeelworksCluster.DEADLINE));
      assertThat(result.samples())
          .allMatch(sample -> sample.hit() || sample.outcome() == Outcome.BUSY)
          .anyMatch(Sample::hit);
      assertThat(result.writing().waitMillis()).isNotEmpty();
      cluster.ask(Guard.AUDIT.ask(world, Guard.AIRFRAME_TIER, 0));
      cluster.ask(Guard.AUDIT.ask(world, Guard.AIRFRAME_TIER, 0).asQuery(world));
    }
  }

  @Tag("long")
  @Test
  void anAuditCostsTheSameAmongAHundredTimesMoreFacts(@TempDir Path scratch) throws Exception {
    Sample alone = audit(scratch, 0);
    Sample crowded = audit(scratch, 100);
    assertThat(crowded.rows()).isEqualTo(alone.rows()).isGreaterThan(500);
    assertThat(crowded.work().factsRead()).isEqualTo(alone.work().factsRead());
    assertThat(crowded.work().tuplesShipped()).isEqualTo(alone.work().tuplesShipped());
  }

  private static Sample audit(Path scratch, int unrelated) throws Exception {
    var world = new Keelworks(11, new Scale(40, 20_000, unrelated));
    Path folder = Files.createDirectory(scratch.resolve("unrelated-" + unrelated));
    try (var cluster = KeelworksCluster.start(folder, world, 2)) {
      return cluster.ask(Guard.AUDIT.ask(world, 10, 0));
    }
  }
}
