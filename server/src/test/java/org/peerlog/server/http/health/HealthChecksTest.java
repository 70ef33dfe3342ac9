package org.peerlog.server.http.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.transport.LinkState;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.access.Token;
import org.peerlog.peer.access.TwoCopies;
import org.peerlog.peer.replication.CopyRole;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Status;

class HealthChecksTest {
  private static final Instant NOW = Instant.parse("2027-01-08T00:00:00Z");

  @Test
  void aReplicaThatIsOutIsAProblemThoughWritesGoOn() {
    var others =
        List.of(
            new Status.OtherCopy(0, null, true, 0, ""),
            new Status.OtherCopy(1, null, false, 7, "out of reach"));
    var status = new Status(CopyRole.PRIMARY, CopyState.SERVING, 9, 9, true, others, "");
    assertThat(HealthChecks.ofReplicas(status, TwoCopies.DIRECTORY))
        .map(Problem::message)
        .containsExactly("the replica on n1 is out of step, and lacks 7 versions: out of reach");
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED REFUSED UP, true",
    "OUT_OF_REACH OUT_OF_REACH, true",
    "REFUSED UP, false",
    "OUT_OF_REACH OUT_OF_REACH UP, false",
    "OUT_OF_REACH UNTRIED, false"
  })
  void aNodeIsCutOffIfItReachesNoOtherMemberOrMostRefuseIt(String states, boolean isCutOff) {
    List<LinkState> links = Stream.of(states.split(" ", -1)).map(LinkState::valueOf).toList();

    assertThat(HealthChecks.ofLinks("n0", links).isPresent()).isEqualTo(isCutOff);
  }

  @ParameterizedTest
  @CsvSource({"15, 0", "13, 1", "-13, 1", "-15, 0"})
  void aTokenIsNamedForTwoWeeksEitherSideOfItsEndUnlessItIsReplaced(int daysLeft, int problems) {
    Token token = Token.mint("feed", Role.LOADER, NOW.plus(Duration.ofDays(daysLeft))).token();
    Token next = Token.mint("feed", Role.LOADER, null).token();
    assertThat(HealthChecks.ofTokens(List.of(token), NOW)).hasSize(problems);
    assertThat(HealthChecks.ofTokens(List.of(token, next), NOW)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "5, 40, 31, 15, ''",
    "50, 1000, 31, 15, ''",
    "3, 40, 31, 15, disk_nearly_full",
    "5, 60, 31, 15, disk_nearly_full",
    "4, 20, 31, 15, disk_nearly_full",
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
            5L << 30,
            NOW.plus(Duration.ofDays(certificateDays)),
            NOW.plus(Duration.ofDays(consoleDays)),
            4,
            MachineState.Membership.CURRENT,
            _ -> LinkState.UP);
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
    var status = new Status(CopyRole.PRIMARY, state, 1, 1, false, List.of(), "its reason");
    Problem problem = HealthChecks.ofCopy("n0", status, true).orElseThrow();
    assertThat(problem.code()).isEqualTo(code);
    assertThat(problem.message()).contains("n0").endsWith(": its reason");
  }
}
