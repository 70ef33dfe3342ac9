package org.peerlog.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.faults.check.Promise;
import org.peerlog.acceptance.faults.nemesis.Nemesis.Disk;
import org.peerlog.acceptance.faults.nemesis.Nemesis.Silence;

/**
 * A fault costs time, never an answer or a fact. When this fails, fix the system: do not change the
 * limits, the load or the seeds, and do not run it again until it passes. The nodes' logs are kept.
 */
@EnabledOnOs(value = OS.LINUX, disabledReason = "cuts need more loopback addresses than one")
class FaultsIT {

  @Test
  void promisesHoldThroughOneFaultOfEachFamily(@TempDir(cleanup = ON_SUCCESS) Path scratch)
      throws Exception {
    Trial.Result result =
        Trial.gentle(1)
            .run(
                scratch,
                (nemesis, _) -> {
                  nemesis.kill(1, Disk.EMPTY);
                  nemesis.pause(2);
                  nemesis.cut(2, 3, Silence.OUTGOING);
                  nemesis.cut(0, 2, Silence.OUTGOING);
                  nemesis.isolate(0, Silence.BOTH_WAYS);
                  nemesis.killBoth(1, 2, Disk.OLD);
                });
    assertKept(result, scratch);
  }

  @Test
  @Tag("long")
  void promisesHoldThroughEveryFaultAndThenARandomMix(@TempDir(cleanup = ON_SUCCESS) Path scratch)
      throws Exception {
    Trial.Result result =
        Trial.brisk(2)
            .run(
                scratch,
                (nemesis, _) -> {
                  nemesis.kill(0, Disk.INTACT);
                  nemesis.kill(1, Disk.EMPTY);
                  nemesis.pause(2);
                  nemesis.restart(3);
                  nemesis.quickRestart(4);
                  nemesis.kill(0, Disk.OLD);
                  nemesis.isolate(1, Silence.BOTH_WAYS);
                  nemesis.isolate(2, Silence.OUTGOING);
                  nemesis.isolate(3, Silence.INCOMING);
                  nemesis.cut(0, 1, Silence.BOTH_WAYS);
                  nemesis.cut(2, 3, Silence.INCOMING);
                  nemesis.cut(4, 1, Silence.OUTGOING);
                  for (Silence silence : Silence.values()) {
                    nemesis.cut(2, 4, silence); // On the way of queries asked at n0.
                  }
                  nemesis.interruptCatchUp(2, Duration.ofMillis(300));
                  nemesis.killBoth(1, 0, Disk.OLD);
                  nemesis.killBoth(3, 4, Disk.EMPTY);
                  nemesis.loseBoth(2, 3, true);
                  nemesis.loseBoth(4, 0, false);
                  nemesis.atRandom(new Random(2), 6);
                });
    assertKept(result, scratch);
  }

  static void assertKept(Trial.Result result, Path scratch) {
    System.out.println(result);
    assertThat(result.findings().broken())
        .as("broken, with logs in %s%n%s", scratch, result)
        .isEmpty();
    assertThat(result.findings().tested())
        .containsAll(EnumSet.range(Promise.DURABLE, Promise.RECOVERS));
  }
}
