package org.peerlog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Changes;
import org.peerlog.client.StandardRules;

/** The standard rules and their forms on awkward data, through the command line. */
class StandardRulesIT {
  @SuppressWarnings("NullAway.Init") // Set before any test runs.
  private static LocalCluster cluster;

  @BeforeAll
  static void load(@TempDir Path scratch) throws Exception {
    cluster = LocalCluster.start(scratch, List.of("a", "b", "c"), 2);
    var buyer = new Changes().add("outside", "3M").add("outside", "Tesa");
    for (String part : List.of("good", "good ", "renewed", "lapsed", "odd", "bare", "ghost")) {
      buyer = buyer.add("bom", "K", part, "b", 1);
    }
    // The buyer lists and certifies the tape as if it were its own, and knows what is in it.
    buyer =
        buyer
            .add("bom", "K", "tape", "3M", 2)
            .add("bom", "K", "tape", "Tesa", 2)
            .add("bom", "tape", "good", "b", "0.25")
            .add("part", "tape")
            .add("certificate", "tape", "AS9100", "2099-01-01")
            .add("bom", "TYPO", "good", "bee", 1);
    var maker =
        new Changes()
            .add("certificate", "good", "AS9100", "2027-01-04")
            .add("certificate", "renewed", "AS9100", "2026-01-01")
            .add("certificate", "renewed", "AS9100", "2027-03-01")
            .add("certificate", "lapsed", "AS9100", "2025-01-01")
            .add("certificate", "lapsed", "AS9100", "2027-01-03")
            .add("certificate", "lapsed", "ISO9001", "2099-01-01")
            .add("certificate", "odd", "ISO9001", "2099-01-01")
            .add("certificate", "odd", "NADCAP", "2099-01-01")
            .add("certificate", "ghost", "AS9100", "2099-01-01");
    for (String part : List.of("good", "renewed", "lapsed", "odd", "bare")) {
      maker = maker.add("part", part);
    }
    cluster.owner("a").installRules(StandardRules.text());
    cluster.owner("a").write(buyer);
    cluster.owner("b").installRules(StandardRules.text());
    cluster.owner("b").write(maker);
    Path board =
        Files.writeString(
            scratch.resolve("board.json"),
            """
            {"bomFormat": "CycloneDX", "specVersion": "1.5",
             "metadata": {"component": {"type": "device", "name": "board"}},
             "components": [{"type": "device", "name": "chip", "supplier": {"name": "Chips Inc."},
                             "properties": [{"name": "cdx:device:quantity", "value": "4"}]},
                            {"type": "device", "name": "K", "supplier": {"name": "A"}}]}
            """);
    assertThat(
            Launcher.run("import", board, "--cluster", cluster.folder(), "--at", "c")
                .expect(0)
                .out())
        .contains("Installed the standard rules at c");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void everyPartHasOneRowAndAReason() throws Exception {
    Launcher.Result audit = form("a", "upstream", "K").expect(0);
    assertThat(rows(audit))
        .containsExactly(
            "bare,b,no certificate",
            "ghost,b,not listed by its maker",
            "good,b,certified",
            "good ,b,not listed by its maker",
            "lapsed,b,expired on 2027-01-03",
            "odd,b,standard not accepted: ISO9001",
            "renewed,b,certified",
            "tape,a,bought from non-member 3M");
    assertThat(audit.err()).contains("Complete", "FINDINGS: 6 rows not certified");
  }

  @Test
  void aSupplierThatIsNeitherAMemberNorListedLeavesTheAuditIncompleteAndGivesNoTotals()
      throws Exception {
    assertThat(form("a", "upstream", "TYPO").expect(3).err()).contains("bee: unknown_peer");
    assertThat(rows(form("a", "quantities", "TYPO").expect(3))).isEmpty();
  }

  @Test
  void aRenewedCertificateExpiresOnItsLastDate() throws Exception {
    assertThat(rows(form("a", "expiring", "K", "55").expect(0)))
        .containsExactly("lapsed,b,2027-01-03,-1", "good,b,2027-01-04,0");
    assertThat(rows(form("a", "expiring", "K", "56").expect(0)))
        .contains("renewed,b,2027-03-01,56");
  }

  @Test
  void equalQuantitiesFromTwoSuppliersBothCount() throws Exception {
    assertThat(rows(form("a", "quantities", "K").expect(0))).contains("tape,a,4", "good,b,2");
  }

  @Test
  void whereUsedFindsBuyersThatTheMakerDoesNotKnow() throws Exception {
    assertThat(rows(form("b", "where-used", "good", "b").expect(0)))
        .containsExactly("K,a", "board,c", "tape,a");
    assertThat(rows(form("b", "where-used", "tape", "3M").expect(0)))
        .containsExactly("K,a", "board,c");
  }

  @Test
  void anImportedBillFromNonMembersCanBeAuditedAndAddedUp() throws Exception {
    assertThat(rows(form("c", "upstream", "board").expect(0)))
        .contains("chip,c,bought from non-member Chips Inc.");
    assertThat(rows(form("c", "quantities", "board").expect(0))).contains("chip,c,4", "tape,a,4");
  }

  private static Launcher.Result form(String peer, String... words)
      throws IOException, InterruptedException {
    Stream<Object> common =
        Stream.of(
            "query",
            "--cluster",
            cluster.folder(),
            "--at",
            peer,
            "--auditor",
            "--today",
            LocalDate.of(2027, 1, 4),
            "--form");
    return Launcher.run(Stream.concat(common, Stream.of(words)).toArray());
  }

  private static List<String> rows(Launcher.Result result) {
    return result.out().lines().skip(1).toList();
  }
}
