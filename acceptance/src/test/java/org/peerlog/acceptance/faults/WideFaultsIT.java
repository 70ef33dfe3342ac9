package org.peerlog.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.faults.check.Coverage;
import org.peerlog.acceptance.faults.history.History.Mechanism;
import org.peerlog.acceptance.faults.load.Load;
import org.peerlog.acceptance.faults.load.Patience;
import org.peerlog.acceptance.faults.nemesis.Nemesis;
import org.peerlog.acceptance.faults.nemesis.Nemesis.Disk;
import org.peerlog.acceptance.faults.nemesis.Nemesis.Silence;

/**
 * {@link FaultsIT} for what only a large or overloaded consortium does, under the same rules. The
 * nodes' metrics must show that they did it while the faults struck.
 */
@Tag("long")
@EnabledOnOs(value = OS.LINUX, disabledReason = "cuts need more loopback addresses than one")
class WideFaultsIT {
  private static final int CROWD = 900;
  private static final Duration CROWD_LEAD = Duration.ofSeconds(1);
  private static final Duration CROWD_STAY = Duration.ofSeconds(4);
  private static final List<Duration> CROWD_DEADLINES =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(3));

  @Test
  void promisesHoldWhileBatchesAreSorted(@TempDir(cleanup = ON_SUCCESS) Path scratch)
      throws Exception {
    Trial.Result result =
        Trial.wide(4)
            .run(
                scratch,
                (nemesis, _) -> {
                  nemesis.kill(0, Disk.INTACT);
                  nemesis.pause(2);
                  nemesis.quickRestart(4); // Parcels are on their way under its old keys.
                  nemesis.cut(2, 6, Silence.OUTGOING);
                  nemesis.restart(5);
                  nemesis.kill(3, Disk.EMPTY);
                  nemesis.isolate(7, Silence.INCOMING);
                  nemesis.killAll();
                  nemesis.kill(0, Disk.OLD);
                  nemesis.killBoth(9, 8, Disk.EMPTY); // All rests on the disk of n8.
                });
    FaultsIT.assertKept(result, scratch);
    var coverage = new Coverage(result.history());
    assertThat(result.history().faults)
        .allMatch(fault -> coverage.during(fault, Mechanism.BUNDLES) > 0, "met bundles");
    assertThat(result.history().faults)
        .anyMatch(fault -> coverage.during(fault, Mechanism.SUSPICIONS) > 0, "met suspicion");
  }

  @Test
  void promisesHoldWhileACrowdIsBeingRefused(@TempDir(cleanup = ON_SUCCESS) Path scratch)
      throws Exception {
    Trial.Result result =
        Trial.wide(5)
            .run(
                scratch,
                (nemesis, load) -> {
                  for (Fault fault :
                      List.<Fault>of(
                          () -> nemesis.kill(1, Disk.EMPTY),
                          () -> nemesis.pause(4),
                          () -> nemesis.cut(3, 7, Silence.BOTH_WAYS),
                          () -> nemesis.restart(6),
                          () -> nemesis.killBoth(1, 2, Disk.OLD))) {
                    nemesis.beforeNextFault(() -> gatherCrowd(nemesis, load));
                    fault.inject();
                  }
                });
    FaultsIT.assertKept(result, scratch);
    var coverage = new Coverage(result.history());
    assertThat(result.history().faults)
        .anyMatch(fault -> coverage.during(fault, Mechanism.WITHDRAWN) > 0, "met a withdrawal");
  }

  private static void gatherCrowd(Nemesis nemesis, Load load) {
    load.crowd(nemesis.others(Set.of()), CROWD, CROWD_STAY, CROWD_DEADLINES);
    Patience.pause(CROWD_LEAD);
  }
}
