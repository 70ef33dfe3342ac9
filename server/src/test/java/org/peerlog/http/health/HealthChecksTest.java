package org.peerlog.http.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.replication.CopyRole;
import org.peerlog.replication.CopyState;
import org.peerlog.replication.Status;

class HealthChecksTest {
  private static final Instant NOW = Instant.parse("2027-01-08T00:00:00Z");

  @ParameterizedTest
  @CsvSource({
    "5, 40, 31, 15, ''",
    "50, 1000, 31, 15, ''",
    "3, 40, 31, 15, disk_nearly_full",
    "5, 40, 29, 15, certificate_expiring",
    "5, 40, -1, 15, certificate_expiring",
    "5, 40, 31, 13, console_certificate_expiring"
  })
  void aMachineHasAProblemOnlyBeyondAThreshold(
      long freeGib, long diskGib, int certificateDays, int consoleDays, String code) {
    var machine =
        new MachineState(
            freeGib << 30,
            diskGib << 30,
            NOW.plus(Duration.ofDays(certificateDays)),
            NOW.plus(Duration.ofDays(consoleDays)),
            4);
    assertThat(HealthChecks.ofMachine("n0", machine, NOW))
        .map(Problem::code)
        .isEqualTo(code.lines().toList());
  }

  @ParameterizedTest
  @CsvSource({
    "CONFLICT, conflict",
    "STOPPED, stopped",
    "WAITING_FOR_PARTNER, waiting_for_partner",
    "CATCHING_UP, catching_up",
    "SERVING, no_writes"
  })
  void aCopyThatIsNotPairedHasAProblemWithItsReason(CopyState state, String code) {
    var status = new Status(CopyRole.PRIMARY, state, 1, 1, false, null, "its reason");
    Problem problem = HealthChecks.ofCopy("n0", status, true).orElseThrow();
    assertThat(problem.code()).isEqualTo(code);
    assertThat(problem.message()).contains("n0").endsWith(": its reason");
  }
}
