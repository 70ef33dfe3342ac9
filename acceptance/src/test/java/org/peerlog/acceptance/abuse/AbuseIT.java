package org.peerlog.acceptance.abuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fuzzer's short form. It judges no times, since a test may run on any machine. */
@Tag("long")
class AbuseIT {
  @Test
  void costlyRequestsStopNoNodeAndFailNoOtherClient(@TempDir Path scratch) throws Exception {
    var run =
        new AbuseRun(
            1,
            Duration.ofSeconds(2),
            Duration.ofSeconds(45),
            2,
            Attacker.allKinds(),
            "-Xmx512m -XX:ActiveProcessorCount=2",
            List.of());
    AbuseRun.Result result = run.run(scratch);
    assertThat(result.findings().faults()).as("%s", result).isEmpty();
  }
}
