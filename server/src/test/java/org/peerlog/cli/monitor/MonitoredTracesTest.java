package org.peerlog.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.Query;
import org.peerlog.client.StandardRules;

/** Acme's door has a pin, which is made of the mill's ore. */
@SuppressWarnings("NullAway.Init") // Set before the tests.
class MonitoredTracesTest {
  private static final Path OLD_RULES =
      Path.of("../client/src/main/resources/org/peerlog/client/standard-0.3.0.dl");
  private static final String PIN = "part(pin). bom(pin, ore, mill, 1).";
  private static final String NOTICE = "notice(n1, ore, mill, h7, dross, 2020-01-01).";
  private static final String LEAD = "declaration(ore, mill, svhc, lead, 2099-01-01, d).";
  private static final String DOOR = "bom(door, pin, pins, 1).";

  private static InProcessCluster cluster;

  @TempDir Path folder;

  @BeforeAll
  static void start(@TempDir Path nodes) throws Exception {
    cluster = new InProcessCluster(nodes, List.of("acme", "pins", "mill"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void begin() throws IOException {
    acmeHas(DOOR);
    has("pins", PIN);
    millHas(NOTICE + LEAD);
  }

  @Test
  void aSerialNumberThatTurnsOutToBeAffectedIsChangedAndIsNotFreed() throws IOException {
    monitor().expect(0);
    acmeHas(DOOR + "lot_input(door, \"S1\", pin, pins, \"P1\").");
    has("pins", PIN + "lot_input(pin, \"P1\", ore, mill, h7).");
    assertThat(monitor().expect(0).out())
        .contains(": 1 changed\n", "affected; was \"possibly affected\"")
        .doesNotContain("gone from");
  }

  @Test
  void eachLotsStatusIsToldThoughAnotherWasAffectedAlready() throws IOException {
    acmeHas(
        DOOR
            + "lot_input(door, \"S1\", pin, pins, \"P1\"). shipment(door, \"S2\", sea,"
            + " 2020-01-01).");
    has("pins", PIN + "lot_input(pin, \"P1\", ore, mill, h7).");
    monitor().expect(0);
    millHas(NOTICE + NOTICE.replace("h7", "\"*\"") + LEAD);
    assertThat(monitor().expect(0).out()).contains(": 1 changed\n").doesNotContain("gone from");
    assertThat(digest(2).at("/changes/0/added_products").valueStream().map(JsonNode::asText))
        .containsExactly("door lot S2 for sea (has lot *)");
    assertThat(digest(2).at("/changes/0/affected").asInt()).isEqualTo(2);
    millHas(NOTICE + LEAD);
    assertThat(monitor().expect(0).out())
        .contains("newly in door lot S2 for sea (has lot *, possibly affected)")
        .doesNotContain("gone from");
  }

  @Test
  void aNewValueIsToldOnceAndItsRecordsShowIt() throws IOException {
    assertThat(monitor().expect(0).out()).contains(": 2 new\n", "SVHC is lead for 1 part\n");
    millHas(NOTICE + LEAD.replace("lead", "\"Pb\""));
    assertThat(monitor().expect(0).out())
        .contains("1 resolved, 1 new value\n", "SVHC is Pb for 1 part, which is new");
    assertThat(monitor().expect(0).out()).contains("no change", "SVHC is Pb for 1 part\n");
    String before = digest(1).path("other_records").path(1).asText();
    String after = digest(2).path("other_records").path(1).asText();
    assertThat(InProcessCluster.runAlone("diff", before, after).err())
        .containsSubsequence("values have changed", "lead (1)", "Pb (1)");
    assertThat(cluster.run("acme", "verify", after).expect(0).out())
        .contains("Pb (1)")
        .doesNotContain("past versions");
  }

  @Test
  void aPartBesideALostBillIsResolvedOnlyIfItsDeclarationIsMended() throws IOException {
    String spare = DOOR + "product(door). part(bag). bom(bag, ore, mill, 1).";
    millHas(LEAD);
    acmeHas(spare + "product(bag).");
    monitor().expect(0);
    acmeHas(spare);
    has("pins", "part(pin).");
    assertThat(monitor().expect(0).out()).contains("still open:\n  ore").doesNotContain("Resolved");
    millHas("");
    acmeHas(spare + "bom(door, ore, mill, 1).");
    assertThat(monitor().expect(0).out()).contains("Resolved:\n  ore");
  }

  @Test
  void aSupplierWhoseRulesGiveNoNoticesIsNamed() throws IOException {
    install("pins", Files.readString(OLD_RULES), PIN);
    assertThat(monitor().expect(0).out())
        .contains(
            "not all was checked",
            "parts are unknown:\n  pin from pins: its maker must run `peerlog rules upgrade`");
    assertThat(digest(1).path("not_traced").findValuesAsText("maker")).containsExactly("pins");
  }

  @Test
  void aSupplierThatOnlyTheRecallCannotAskMakesTheDigestIncomplete() throws IOException {
    acmeHas("bom(door, ore, mill, 1). lot_input(door, \"S1\", pin, pins, \"P1\").");
    cluster.owner("pins").installRules("", InstallFlag.values());
    cluster.run("acme", "audit", "--all").expect(0);
    assertThat(monitor().expect(3).out())
        .contains("INCOMPLETE, 2 new", "pins: unknown_relation", "Last known");
  }

  @Test
  void recallsThatOldRulesCannotAskForAreNamedAndStayOpen() throws IOException {
    monitor().expect(0);
    install("acme", Files.readString(OLD_RULES), "part(door)." + DOOR);
    assertThat(monitor().expect(0).out())
        .contains(
            "no change; not all was checked",
            "recalls and screens: your rules are too old",
            "Last known: 2 findings");
  }

  @Test
  void aRefusedQuestionAboutAnEarlierBillIsToldAndIsAskedAgain() throws IOException {
    monitor().expect(0);
    acmeHas(
        "bom(door, tape, tesa, 1). outside(tesa)."
            + " site_certificate(tesa, \"AS9100\", n, i, 2020-01-01, 2099-01-01).");
    String closed =
        StandardRules.text().replace("evidence, accepted.", "evidence, accepted to self.");
    install("pins", closed, PIN);
    for (int night = 0; night < 2; night++) {
      assertThat(monitor().expect(0).out())
          .contains("earlier bills: pins (denied)", "still open:\n  ore")
          .doesNotContain("Resolved");
    }
    has("pins", PIN);
    assertThat(monitor().expect(0).out()).contains("2 resolved").doesNotContain("still open");
  }

  @Test
  void anAnswerThatTheHeapCannotCompareIsAFailureAndNoCrash() {
    var questions =
        new Questions(cluster.owner("acme"), Duration.ofSeconds(30), 0, Reported.NOTHING);
    assertThatThrownBy(() -> questions.ask(Query.ofForm("recalls")))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("too many for this command's memory");
  }

  @Test
  void theAlertsOfTheSecondFormatAreNotToldAgainAndCanBeResolved() throws IOException {
    Files.writeString(
        folder.resolve("state.json"),
        """
        {"format":2,"peer":"acme","made":7,"sent":7,
         "reported":{"open":[],"expiring":[],"out_of_reach":[],"versions":{}},"alerts":[
         {"subject":{"form":"recalls","part":"ore","maker":"mill","status":"possibly affected",
          "about":"notice n1 of mill (dross)"},"affected":["door lot S1 for air (has lot *)"],"since":1,"seen":7},
         {"subject":{"form":"screen SVHC","part":"ore","maker":"mill","status":"restricted",
          "about":"its SVHC is lead, on the list reach"},"affected":["door"],"since":1,"seen":7}]}
        """);
    assertThat(monitor().expect(0).out()).contains("digest 8 for acme: no change\n", "2 findings");
    millHas("");
    assertThat(monitor().expect(0).out()).contains(": 2 resolved\n", "In all: 0 findings");
  }

  /** Release 0.4.0 has dropped the door from the first two. The third came after the loss. */
  @Test
  void anAlertOfTheSecondFormatStaysOpenBehindABillThatWasLostWhileItWasOpen() throws IOException {
    String hatch = DOOR + "part(hatch). bom(hatch, ore, mill, 1).";
    acmeHas(hatch);
    has("pins", "part(pin).");
    millHas(NOTICE + NOTICE.replace("n1", "n2") + LEAD);
    Files.writeString(
        folder.resolve("state.json"),
        """
        {"format":2,"peer":"acme","made":7,"sent":7,
         "reported":{"open":[{"row":{"part":"pin","maker":"pins","supplier":"","status":"valid",
          "reasons":["unknown_contents"],"expires":"","result":"finding","note":"","products":["door"]},
          "seen":7,"unknown_since":5,"former_products":[]}],"expiring":[],"out_of_reach":[],"versions":{}},
         "alerts":[
         {"subject":{"form":"recalls","part":"ore","maker":"mill","status":"possibly affected",
          "about":"notice n1 of mill (dross)"},"affected":["hatch lot * (has lot *)"],"since":1,"seen":7},
         {"subject":{"form":"screen SVHC","part":"ore","maker":"mill","status":"restricted",
          "about":"its SVHC is lead, on the list reach"},"affected":["hatch"],"since":1,"seen":7},
         {"subject":{"form":"recalls","part":"ore","maker":"mill","status":"possibly affected",
          "about":"notice n2 of mill (dross)"},"affected":["hatch lot * (has lot *)"],"since":6,"seen":7}]}
        """);
    monitor().expect(0);
    acmeHas(DOOR);
    monitor().expect(0);
    assertThat(notesOfResolved(9)).containsExactly("notice n2 of mill (dross)");
    assertThat(digest(9).path("out_of_sight").findValuesAsText("behind_part"))
        .containsExactly("pin", "pin");
    has("pins", "part(pin). raw(pin).");
    monitor().expect(0);
    assertThat(notesOfResolved(10))
        .contains("notice n1 of mill (dross)", "its SVHC is lead, on the list reach");
  }

  private List<String> notesOfResolved(int digest) throws IOException {
    return digest(digest)
        .path("changes")
        .valueStream()
        .filter(change -> change.path("kind").asText().equals("resolved"))
        .map(change -> change.path("note").asText())
        .toList();
  }

  private Result monitor() {
    return cluster.run("acme", "monitor", "--state", folder);
  }

  private JsonNode digest(int number) throws IOException {
    return MonitorJson.MAPPER.readTree(
        folder.resolve("digests/%05d.json".formatted(number)).toFile());
  }

  private static void acmeHas(String more) throws IOException {
    has(
        "acme",
        "part(door). shipment(door, \"S1\", air, 2020-01-01). restricted(svhc, lead, reach)."
            + more);
  }

  private static void millHas(String more) throws IOException {
    has("mill", "part(ore). raw(ore)." + more);
  }

  private static void has(String member, String facts) throws IOException {
    String clean = "declaration(\"*\", %s, svhc, none, 2099-01-01, d).".formatted(member);
    install(member, StandardRules.text(), clean + facts);
  }

  private static void install(String member, String rules, String facts) throws IOException {
    String site =
        "site_certificate(%s, \"AS9100\", n, i, 2020-01-01, 2099-01-01).".formatted(member);
    cluster.owner(member).installRules(rules + site + facts, InstallFlag.values());
  }
}
