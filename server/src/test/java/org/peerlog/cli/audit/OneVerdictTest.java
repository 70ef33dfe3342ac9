package org.peerlog.cli.audit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.client.StandardRules;

/** A command, its record's report, the check of that and a proof all tell the same story. */
@SuppressWarnings("NullAway.Init") // Set before the tests.
class OneVerdictTest {
  private static InProcessCluster cluster;

  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
  private final Path record;
  private final Path page;

  OneVerdictTest(@TempDir Path folder) {
    record = folder.resolve("record.json");
    page = folder.resolve("page.html");
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder, List.of("acme"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aPartThatExpiresIsNeitherAFindingNorAPass() throws IOException {
    has(pinUntil(today.plusDays(5)));
    assertThat(run("query", "--record", record, "--form", "expiring", "pin", 30).expect(0).err())
        .contains("EXPIRING: 1 row")
        .doesNotContain("FINDINGS");
    assertThat(report()).contains("NOT PASSED: it has 1 expiring").doesNotContain("<h2>Passed");
  }

  @Test
  void aFindingWhoseProductsFillSeveralRowsCountsOnce() throws IOException {
    has(
        "site_certificate(acme, \"AS9100\", n, i, 2020-01-01, 2099-01-01)."
            + IntStream.range(0, 200)
                .mapToObj(n -> "part(%1$s). bom(%1$s, pin, acme, 1).".formatted("k".repeat(97) + n))
                .collect(joining()));
    assertThat(run("audit", "--all", "--record", record).expect(6).err())
        .contains("3 rows from", "FINDINGS: 1 row");
    assertThat(report()).contains("it has 1 finding.", "Findings (1)");
  }

  @Test
  void aRecallsReportHasItsCountAndSaysWhomItCovers() throws IOException {
    has(pinUntil(today) + "bom(door, pin, acme, 1).");
    assertThat(
            run("query", "--record", record, "--form", "where-used", "pin", "acme").expect(0).err())
        .contains("FINDINGS: 2, the part itself and 1 row");
    assertThat(report()).contains("it has 2 findings", "<dd>only the products of acme</dd>");
  }

  @Test
  void verifyWarnsOfWhatHasFailedSinceTheRecordsDay() throws IOException {
    has(pinUntil(today.minusDays(1)));
    run("audit", "pin", "--today", today.minusDays(1), "--record", record).expect(0);
    assertThat(run("verify", record).expect(0).out()).contains("give other rows for today");
  }

  @Test
  void aFileThatWasCutShortIsNotAsItWasSigned() throws IOException {
    has(pinUntil(today.plusDays(5)));
    run("audit", "pin", "--record", record).expect(0);
    for (String whole : List.of(report(), Files.readString(record))) {
      Files.writeString(record, whole.substring(0, whole.length() - 40));
      run("verify", "--offline", record).expect(5);
    }
  }

  @Test
  void aProofGoesThroughTheLineOfTheSupplierThatItsRowNames() throws IOException {
    has(
        "outside(alder). outside(birch). bom(door, tape, alder, 1). bom(hatch, lid, acme, 1)."
            + " bom(lid, tape, birch, 1).");
    assertThat(run("why", "--row", "Supplier=birch", "--form", "portfolio").expect(0).out())
        .contains("hatch", "component@")
        .doesNotContain("alder", "door");
  }

  private String report() throws IOException {
    InProcessCluster.runAlone("report", record, "-o", page).expect(0);
    return Files.readString(page);
  }

  private static String pinUntil(LocalDate day) {
    return "part(pin). raw(pin). certificate(pin, \"AS9100\", %s, 2020-01-01).".formatted(day);
  }

  private static void has(String facts) throws IOException {
    cluster.owner("acme").installRules(StandardRules.text() + facts);
  }

  private static Result run(Object... words) {
    return cluster.run("acme", words);
  }
}
