package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Changes;
import org.peerlog.client.StandardRules;

/** {@code peerlog audit PART && ship} ships only what passes. */
class AuditCommandIT {
  @SuppressWarnings("NullAway.Init") // Set before any test runs.
  private static LocalCluster cluster;

  @BeforeAll
  static void load(@TempDir Path scratch) throws Exception {
    cluster = LocalCluster.start(scratch, List.of("acme", "gearco"), 2);
    cluster.owner("acme").installRules(StandardRules.text());
    cluster.owner("gearco").installRules(StandardRules.text() + "accepted(\"SELF-DECLARED\").\n");
    cluster
        .owner("gearco")
        .write(
            certified("GEARBOX", "BOLT")
                .add("raw", "BOLT")
                .add("part", "PUMP")
                .add("raw", "PUMP")
                .add("certificate", "PUMP", "SELF-DECLARED", "2099-01-01"));
    cluster
        .owner("acme")
        .write(
            certified("GOOD", "UNBILLED", "SELF-DECLARED", "REVOKED", "ORPHANED")
                .add("bom", "GOOD", "BOLT", "gearco", 1)
                .add("bom", "UNBILLED", "GEARBOX", "gearco", 1)
                .add("bom", "SELF-DECLARED", "PUMP", "gearco", 1)
                .add("bom", "REVOKED", "BOLT", "gearco", 1)
                .add("revoked", "REVOKED", "AS9100", "2025-01-01")
                .add("bom", "ORPHANED", "BOLT", "departed", 1));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aCompleteAuditWithNoFindingsPassesAndItsRecordVerifies(@TempDir Path folder)
      throws Exception {
    Path record = folder.resolve("good.json");
    Launcher.Result audit = run("audit", "GOOD", "--record", record).expect(0);

    assertThat(audit.err()).contains("Complete: 2 rows", "GOOD: passed.");
    assertThat(audit.out().lines().skip(1)).hasSize(2).allMatch(row -> row.contains(",pass,"));
    run("verify", record).expect(0);
  }

  @ParameterizedTest
  @CsvSource({"UNBILLED, GEARBOX", "SELF-DECLARED, PUMP", "REVOKED, REVOKED", "MISTYPED, MISTYPED"})
  void anAuditThatEveryMakerCallsCertifiedFailsWithItsFindingFirst(String product, String finding)
      throws Exception {
    Launcher.Result audit = run("audit", product).expect(6);

    assertThat(audit.out().lines().toList().get(1)).startsWith(finding + ",").contains(",finding,");
    assertThat(audit.err()).contains(product + ": FAILED. FINDINGS: 1 row");
  }

  @Test
  void severalAuditsShareOneTableAndTheWorstDecidesTheExitCode() throws Exception {
    Launcher.Result two = run("audit", "UNBILLED", "GOOD").expect(6);
    assertThat(two.out().lines().map(row -> row.split(",", -1)).map(row -> row[0] + " " + row[1]))
        .containsExactly(
            "Product Part", "UNBILLED GEARBOX", "UNBILLED UNBILLED", "GOOD BOLT", "GOOD GOOD");

    Launcher.Result three =
        run("audit", "UNBILLED", "ORPHANED", "GOOD", "--format", "json").expect(3);
    assertThat(three.out().lines()).hasSize(3);
    assertThat(three.err()).contains("departed: unknown_peer", "ORPHANED: NO RESULT");
  }

  @Test
  void anAuditOfAllProductsListsEachFindingAndIsIncompleteIfOneProductIs() throws Exception {
    Launcher.Result audit = run("audit", "--all").expect(3);

    assertThat(audit.out().lines().skip(1).map(row -> row.split(",", -1)[0]))
        .containsExactly("BOLT", "GEARBOX", "PUMP", "REVOKED");
    assertThat(audit.out().lines().toList().get(1)).contains("departed", "ORPHANED");
  }

  @Test
  void whereUsedSaysWhoseProductsItCovers() throws Exception {
    assertThat(run("query", "--form", "where-used", "PUMP", "gearco").err())
        .contains("3 rows affected. This covers the products of acme.");
  }

  @Test
  void anAuditOfNoPartIsRefusedAndDoesNotPass() throws Exception {
    assertThat(run("audit").expect(2).err()).contains("give the parts to audit");
  }

  @Test
  void aQueryForTheMakersStatusSaysThatItIsNotAnAudit() throws Exception {
    String query = "?- source@acme(\"REVOKED\", Part, Maker), status@Maker(Part, Status).";
    assertThat(run("query", query).expect(0).err()).contains("not an audit", "peerlog audit");
  }

  private static Changes certified(String... parts) {
    var changes = new Changes();
    for (String part : parts) {
      changes = changes.add("part", part).add("certificate", part, "AS9100", "2099-01-01");
    }
    return changes;
  }

  private static Launcher.Result run(Object... arguments) throws Exception {
    Stream<Object> target = Stream.of("--cluster", cluster.folder(), "--at", "acme", "--auditor");
    return Launcher.run(Stream.concat(Stream.of(arguments), target).toArray());
  }
}
