package org.peerlog.bench.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Target;
import org.peerlog.bench.report.Sample;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Writes;

/** The SQL and the checker were written apart, so each is a test of the other. */
@Tag("long")
class PostgresTest {
  @Test
  void theWarehouseAgreesWithTheCheckerOnEveryGuardAfterWrites(@TempDir Path folder)
      throws Exception {
    assumeTrue(Files.isDirectory(PostgresDeployment.PROGRAMS), "PostgreSQL is not installed");
    int port;
    try (var probe = new ServerSocket(0)) {
      port = probe.getLocalPort();
    }
    var setup =
        new Setup(
            Setup.Kind.POSTGRES,
            2,
            20,
            20_000,
            0,
            false,
            false,
            false,
            false,
            1,
            List.of(),
            null,
            port,
            null);
    Keelworks world = setup.world();
    var postgres = new PostgresDeployment(folder, setup, world);
    postgres.init();
    postgres.start();
    try {
      postgres.load(null);
      try (Target target = postgres.connect()) {
        var writes = new Writes(world);
        for (int i = 0; i < 20 * 12; i++) {
          target.write(i % 20, i / 20, writes.write(i % 20, i / 20));
        }
        assertThatThrownBy(() -> target.write(0, 3, writes.write(0, 3)))
            .isInstanceOf(IOException.class);
        var asks = Arrays.stream(Guard.values()).map(guard -> guard.ask(world, 9, 0)).toList();
        var conditions = new Driver.Conditions(200, Duration.ofSeconds(60));
        var driver = new Driver(world, target, postgres::processes);
        assertThat(driver.run(Schedule.atOnce(asks), conditions).samples()).allMatch(Sample::hit);
      }
    } finally {
      postgres.stop();
    }
  }
}
