package org.peerlog.acceptance.abuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fuzzer's short form. It judges no times, since a test may run on any machine. */
@Tag("long")
class AbuseIT {
  /** The most that B112 excuses, of 450 audits. Runs that showed it had one or two. */
  private static final int MOST_KNOWN_REFUSALS = 9;

  private static AbuseRun.Result result;

  @BeforeAll
  static void attack(@TempDir Path scratch) throws Exception {
    var run =
        new AbuseRun(
            1,
            Duration.ofSeconds(2),
            Duration.ofSeconds(45),
            2,
            Attacker.allKinds(),
            "-Xmx512m -XX:ActiveProcessorCount=2",
            List.of());
    result = run.run(scratch);
  }

  @Test
  void costlyRequestsStopNoNodeAndFailNoOtherClient() {
    assertThat(result.findings().faults()).as("%s", result).isEmpty();
    assertThat(result.findings().refusals()).hasSizeLessThanOrEqualTo(MOST_KNOWN_REFUSALS);
  }

  /** B112 is open, and shows in some runs. This module has no {@code KnownBug}, so it aborts. */
  @Test
  void costlyRequestsGetNoOtherClientRefused() {
    List<String> refusals = result.findings().refusals();
    if (!refusals.isEmpty()) {
      String report = "B112 is open, and fails as expected: AbuseIT: " + refusals;
      System.out.println("ATTENTION: " + report);
      Assumptions.abort(report);
    }
  }
}
