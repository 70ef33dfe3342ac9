package org.peerlog.acceptance.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;
import org.peerlog.keelworks.demo.Demo;

/**
 * The demo's consortium on four nodes for each class, and a fresh tab for each test. A test fails
 * if its page threw, broke the security policy, or fetched anything from elsewhere.
 */
@Tag("long")
abstract class ConsoleFixture {
  static final String ASK_LINK = "&view=ask";
  static final String AUDIT_LINK = "&ask=upstream&part=K-7731";

  static final Query AUDIT = Query.ofForm("upstream").with("part", "K-7731");

  static final String FINDINGS = "Complete, with findings";

  /** When the demo's expired certificates ran out. */
  static String expiry = "";

  private static final int PATIENCE_MILLIS = 60_000;

  static LocalCluster cluster;
  private static Chromium chromium;

  ConsolePage console;
  Path downloads;

  @BeforeAll
  static void startConsortium(@TempDir Path scratch) throws IOException, InterruptedException {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    expiry = today.minusDays(Demo.EXPIRED_DAYS_AGO).toString();
    List<Demo.Member> members = Demo.members(today);
    cluster = LocalCluster.init(scratch, members.stream().map(Demo.Member::name).toList(), 4);
    for (LocalNode node : cluster.nodes()) {
      node.useJavaOptions("-Xmx256m"); // So that a test can fill it.
      node.start();
    }
    chromium = new Chromium();
    PlaywrightAssertions.setDefaultAssertionTimeout(PATIENCE_MILLIS);
    cluster.awaitServing();
    for (Demo.Member member : members) {
      PeerClient owner = cluster.owner(member.name());
      owner.installRules(StandardRules.text());
      for (var facts : member.facts().entrySet()) {
        owner.load(
            facts.getKey(), () -> new ByteArrayInputStream(facts.getValue().getBytes(UTF_8)));
      }
    }
  }

  @AfterAll
  static void stopConsortium() {
    cluster.close();
    chromium.close();
  }

  @BeforeEach
  void openTab(@TempDir Path folder) {
    downloads = folder;
    console = openTabAt(origin());
  }

  static ConsolePage openTabAt(URI node) {
    var tab = new ConsolePage(chromium.newPage(), node);
    tab.page().setDefaultTimeout(PATIENCE_MILLIS);
    return tab;
  }

  @AfterEach
  void closeTab() {
    console.page().close();
    assertThat(console.misdeeds()).isEmpty();
  }

  static URI origin() {
    return cluster.description().peer(Demo.ORIGIN).primary().url();
  }

  static String ownerToken() {
    return cluster.description().peer(Demo.ORIGIN).ownerToken();
  }

  static String asOwner() {
    return "peer=" + Demo.ORIGIN + "&token=" + ownerToken();
  }

  static String asAuditor() {
    return "peer="
        + Demo.ORIGIN
        + "&token="
        + cluster.description().peer(Demo.ORIGIN).auditorToken();
  }

  /** What the console should show, asked without it. */
  static List<List<Object>> rowsOf(String query) throws IOException {
    return rowsOf(Query.of(query));
  }

  static List<List<Object>> rowsOf(Query query) throws IOException {
    Answer answer = cluster.owner(Demo.ORIGIN).ask(query);
    assertThat(answer.requireComplete().missing()).isEmpty();
    return answer.rows();
  }

  static Launcher.Result verify(Path record) throws IOException, InterruptedException {
    return Launcher.run("verify", record, "--cluster", cluster.folder());
  }
}
