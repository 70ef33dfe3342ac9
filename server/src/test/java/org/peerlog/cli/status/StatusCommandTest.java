package org.peerlog.cli.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;

import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Cluster;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.release.Release;

class StatusCommandTest {
  @TempDir static Path folder;
  private static InProcessCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        new InProcessCluster(folder, List.of("well", "silent", "expiring", "outdated", "empty"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSoundPeerIsWellAndShowsEachCopysRelease() throws Exception {
    cluster.owner("well").installRules(StandardRules.text());
    assertThat(cluster.run("well", "status").expect(0).out())
        .contains("n0", "n1", Release.CURRENT.name())
        .endsWith("All is well with well.\n");
  }

  @Test
  void anAuditorsTokenIsToldWhichTokenToUse() {
    assertThat(cluster.run("well", "status", "--auditor").expect(1).out())
        .contains("token of the peer's owner");
  }

  @Test
  void aFeedThatHasStoppedIsOneProblemThoughBothCopiesSeeIt() throws Exception {
    cluster.owner("silent").installRules(StandardRules.text());
    cluster.run("silent", "status").expect(0);
    Object[] impatient = {"status", "--stale-after", "1ms", "--format", "json"};
    eventually(() -> cluster.run("silent", impatient).code() == 1);
    assertThat(cluster.run("silent", impatient).out())
        .contains("\"well\":false")
        .containsOnlyOnce("feed_stopped");
  }

  @Test
  void aFeedThatNeverBeganHasStoppedToo() throws Exception {
    cluster.run("empty", "status").expect(0);
    assertThat(cluster.run("empty", "status", "--stale-after", "1ms").expect(1).out())
        .containsOnlyOnce("nothing has ever been loaded");
  }

  @Test
  void aTokenThatWillSoonExpireIsAProblemUntilItIsReplaced() throws Exception {
    var owner = cluster.owner("expiring");
    var _ = owner.createToken("feed", "loader", Duration.ofDays(3));
    var visitor = owner.createToken("dana", "auditor", Duration.ofDays(3));
    assertThat(cluster.run("expiring", "status").expect(1).out())
        .contains("the loader token of feed expires at", "the auditor token of dana");

    var _ = owner.createToken("feed", "loader", Duration.ofDays(90));
    owner.revokeToken(visitor.path("id").asText());
    cluster.run("expiring", "status").expect(0);
  }

  @Test
  void oldStandardRulesAreAProblem() throws Exception {
    cluster.owner("outdated").installRules(StandardRules.releases().getLast());
    assertThat(cluster.run("outdated", "status").expect(1).out()).contains("peerlog rules upgrade");
  }

  @Test
  void aNodeThatIsDownIsNamedAndSoIsTheCopyThatTakesNoWrites(@TempDir Path own) throws Exception {
    try (var pair = new InProcessCluster(own, List.of("acme"))) {
      pair.stop(1);
      eventually(() -> pair.run("acme", "status").expect(1).out().contains("takes no writes"));
      assertThat(pair.run("acme", "status").out()).contains("can't connect", "Start that node");
    }
  }

  @Test
  void everyMetricThatAnAlertOrThePanelsUseIsThereFromTheStart() throws Exception {
    Path monitoring = Path.of("../packaging/monitoring");
    String uses =
        Files.readString(monitoring.resolve("alerts.yml"))
            + Files.readString(monitoring.resolve("dashboard.json"));
    List<String> used =
        Pattern.compile("(peerlog|process)_(?!console|replica_lag)\\w+")
            .matcher(uses)
            .results()
            .map(MatchResult::group)
            .toList();
    try (Cluster layout = Cluster.read(folder);
        InputStream in = layout.node("n0").url().resolve("/metrics").toURL().openStream()) {
      assertThat(new String(in.readAllBytes(), StandardCharsets.UTF_8).lines())
          .map(line -> line.split("[ {]", 2)[0])
          .containsAll(used);
    }
  }
}
