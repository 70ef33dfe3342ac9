package org.peerlog.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.cli.InProcessCluster.Result;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.InstallFlag;
import org.peerlog.client.PeerClient;
import org.peerlog.client.StandardRules;

/** Acme's jet has a pump, with a seal in it. Its cart has a wheel, and that seal too. */
@SuppressWarnings("NullAway.Init") // Set before the tests.
class MonitorTest {
  private static final Map<String, String> BILLS =
      Map.of("pump", "bom(pump, seal, seal, 1).", "seal", "raw(seal).", "wheel", "raw(wheel).");
  private static final List<String> SUPPLIERS = List.of("pump", "seal", "wheel");
  private static final String GASKET = "bom(pump, gasket, seal, 1).";
  private static final String OWN_PANEL =
      "part(panel). certificate(panel, \"AS9100\", 2099-01-01, 2020-01-01)."
          + " bom(jet, panel, acme, 1). bom(panel, gasket, seal, 1).";
  private static final String BOUGHT_PANEL = "outside(tesa). bom(jet, panel, tesa, 1).";
  private static final String CART = "cart, \"B\"";
  private static final String VALID = "2099-01-01";
  private static final byte[] SECRET = "a secret that is long enough".getBytes(UTF_8);

  private static InProcessCluster cluster;

  @TempDir Path folder;

  private final List<Post> posts = new CopyOnWriteArrayList<>();
  private volatile Receiver receiver = Receiver.WORKING;

  private enum Receiver {
    WORKING,
    REFUSING,
    LOSING_ITS_REPLY
  }

  private record Post(String id, String time, String signature, String body) {}

  @BeforeAll
  static void start(@TempDir Path nodes) throws Exception {
    cluster = new InProcessCluster(nodes, List.of("acme", "pump", "seal", "wheel"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void certifyAll() throws IOException {
    acmeHas("");
    for (String supplier : SUPPLIERS) {
      certify(supplier, VALID);
    }
  }

  @Test
  void noChangeIsLostRepeatedOrMadeUpWhileSuppliersAndTheWebhookFail() throws Exception {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::receive);
    server.start();
    var webhook =
        new Webhook(
            "http://localhost:" + server.getAddress().getPort() + "/",
            "whsec_" + Base64.getEncoder().encodeToString(SECRET));
    var random = new SplittableRandom(1);
    List<Map<String, String>> truths = new ArrayList<>();
    try {
      for (int run = 40; run >= 0; run--) {
        Map<String, String> truth = new HashMap<>();
        for (String part : SUPPLIERS) {
          String day = random.nextBoolean() ? VALID : "2020-01-0" + random.nextInt(1, 3);
          certify(part, day);
          if (!day.equals(VALID)) {
            truth.put(part, "expired on " + day);
          }
          if (run > 0 && random.nextInt(5) == 0) {
            breakRulesOf(part);
          }
        }
        truths.add(truth);
        receiver = run == 0 ? Receiver.WORKING : Receiver.values()[random.nextInt(3)];
        try {
          var _ = Monitor.run(cluster.owner("acme"), folder, 30, Duration.ofSeconds(30), webhook);
          assertThat(receiver).isEqualTo(Receiver.WORKING);
        } catch (Failure e) {
          assertThat(e).hasMessageContaining("was not delivered");
        }
      }
    } finally {
      server.stop(0);
    }
    List<JsonNode> digests = signedDigestsOnceEach();
    assertThat(digests).hasSameSizeAs(truths).hasSizeLessThan(posts.size());
    assertThat(digests).anyMatch(digest -> digest.path("status").asText().equals("incomplete"));
    Map<String, String> believed = new HashMap<>();
    for (int run = 0; run < truths.size(); run++) {
      assertThat(digests.get(run).path("number").asInt()).isEqualTo(run + 1);
      follow(digests.get(run), believed, truths.get(run));
    }
  }

  /** Each change must be true, and news. After a complete audit, the reader must know all. */
  private static void follow(
      JsonNode digest, Map<String, String> believed, Map<String, String> truth) {
    boolean isComplete = digest.path("status").asText().equals("complete");
    for (JsonNode change : digest.path("changes")) {
      String part = change.path("part").asText();
      String status = change.path("status").asText();
      String kind = change.path("kind").asText();
      assertThat(believed.containsKey(part)).as("%s", digest).isEqualTo(!kind.equals("new"));
      if (kind.equals("resolved")) {
        assertThat(isComplete).isTrue();
        assertThat(truth).doesNotContainKey(part);
        believed.remove(part);
      } else {
        assertThat(truth).containsEntry(part, status);
        if (status.equals(believed.put(part, status))) {
          assertThat(change.path("added_products").toString()).isEqualTo("[\"jet\"]");
        }
      }
      assertThat(change.path("removed_products")).isEmpty();
    }
    if (isComplete) {
      assertThat(believed).isEqualTo(truth);
    }
  }

  @Test
  void anOutageResolvesNothingAndHidesNoOtherSuppliersLapse() throws IOException {
    certify("pump", "2020-01-01");
    assertThat(monitor().expect(0).out())
        .contains("1 new", "pump from pump: expired on 2020-01-01; in jet");
    breakRulesOf("pump");
    certify("wheel", "2020-01-02");
    assertThat(monitor().expect(3).out())
        .contains(
            "INCOMPLETE, 1 new\n",
            "pump: unknown_relation",
            "Products that are held up:\n  jet has no result, and waits for pump\n\n",
            "wheel from wheel: expired on 2020-01-02; in cart, \"B\"",
            "Last known: 2 findings");
    certify("pump", "2020-01-01");
    assertThat(monitor().expect(0).out()).contains("no change", "No longer out of reach:\n  pump");
  }

  @Test
  void theCommandLineAndItsRecordsCountTheProductsThatDoNotPass() throws IOException {
    Path record = folder.resolve("products.json");
    Object[] ask = {"audit", "--all", "--by-product", "--format", "csv", "--record", record};
    assertThat(cluster.run("acme", ask).expect(0).out()).contains("jet,pass,0,");
    assertThat(cluster.run("acme", "verify", "--offline", record).expect(0).toString())
        .contains("Passed");
    certify("wheel", "2020-01-02");
    Files.delete(record);
    assertThat(cluster.run("acme", ask).expect(6).err()).contains("FAILED. FINDINGS: 1 row");
    assertThat(cluster.run("acme", "verify", "--offline", record).toString())
        .contains("NOT PASSED: it has 1 finding");
    breakRulesOf("pump");
    Result partial =
        cluster.run("acme", "query", "--form", "products", "--format", "csv").expect(3);
    assertThat(partial.out()).contains("jet,unknown,0,pump", ",fail,1,");
    assertThat(partial.err()).contains("at least 1 row not passed");
  }

  @Test
  void aCertificateOrAWaiverThatEndsSoonIsToldOnce() throws IOException {
    LocalDate soon = LocalDate.now(ZoneOffset.UTC).plusDays(20);
    certify("seal", soon.toString());
    certify("wheel", "2020-01-01");
    acmeHas("waiver(wheel, wheel, stock, dana, %s, \"\", \"\").".formatted(soon));
    assertThat(monitor().expect(0).out())
        .contains("2 expiring, 1 accepted", "seal from seal: its last good day is " + soon);
    assertThat(monitor().expect(0).out())
        .contains("no change", "0 findings, 1 accepted, 2 expiring");
    acmeHas("waiver(wheel, wheel, stock, dana, 2020-01-01, \"\", \"\").");
    assertThat(monitor().expect(0).out())
        .contains(": 1 new\n", "1 finding, 0 accepted, 1 expiring");
    cluster.run("acme", "verify", "--offline", folder.resolve("records/00003.json")).expect(0);
  }

  @Test
  void eachProductsOwnWaiverIsToldWhenItBeginsNearsItsEndAndEnds() throws IOException {
    LocalDate soon = LocalDate.now(ZoneOffset.UTC).plusDays(20);
    String forJet = "waiver(seal, seal, stock, dana, %s, jet, expired).".formatted(soon);
    String forCart =
        "waiver(seal, seal, trial, kim, %s, %s, \"\")."
            .formatted(soon.plusDays(1), new TextNode(CART));
    certify("seal", "2020-01-01");
    assertThat(monitor().expect(0).out()).contains(": 1 new\n", "in " + CART + ", jet");
    acmeHas(forJet);
    assertThat(monitor().expect(0).out())
        .contains("1 changed", "for jet: stock", "its last good day is " + soon, "1 finding")
        .doesNotContain("in " + CART + ", jet");
    assertThat(monitor().expect(0).out()).contains("no change", "1 expiring");
    acmeHas(forJet + forCart);
    assertThat(monitor().expect(0).out())
        .contains(
            "1 expiring, 1 accepted", "its last good day is " + soon.plusDays(1), "0 findings");
    assertThat(monitor().expect(0).out()).contains("no change", "2 expiring");
    acmeHas(forCart);
    assertThat(monitor().expect(0).out()).contains(": 1 new\n", "1 finding");
    acmeHas("");
    assertThat(monitor().expect(0).out()).contains(": 1 changed\n", "in " + CART + ", jet");
  }

  @Test
  void anOutageDoesNotMakeAnUnneededWaiverExpire() throws IOException {
    acmeHas(
        "waiver(wheel, wheel, stock, dana, %s, \"\", \"\")."
            .formatted(LocalDate.now(ZoneOffset.UTC).plusDays(9)));
    breakRulesOf("wheel");
    assertThat(monitor().expect(3).out()).contains("for acme: INCOMPLETE\n");
  }

  @Test
  void aLostBillResolvesNothingInsideItButARepairElsewhereIsTold() throws IOException {
    acmeHas(
        "waiver(pump, pump, stock, dana, 2099-01-01, \"\", \"expired no_bill unknown_contents\")."
            + " bom(jet, wheel, wheel, 1).");
    certify("wheel", "2020-01-01");
    certify("pump", "2020-01-01", "bom(pump, gasket, seal, 1).");
    assertThat(monitor().expect(0).out()).contains("2 new, 1 accepted");
    certify("wheel", VALID);
    certify("pump", "2020-01-01", "");
    assertThat(monitor().expect(0).out())
        .contains(
            "1 changed, 1 resolved\n",
            "no bill",
            "Resolved:\n  wheel",
            "still open:\n  gasket",
            "Last known: 1 finding");
    assertThat(monitor().expect(0).out()).contains("no change", "still open:\n  gasket");
    certify("pump", "2020-01-01");
    assertThat(monitor().expect(0).out()).contains("Resolved:\n  gasket", "In all: 0 findings");
  }

  @Test
  void aFindingStaysOutOfSightWhenItsProductGoesIntoAnother() throws IOException {
    certify("pump", VALID, GASKET);
    monitor().expect(0);
    certify("pump", VALID, "");
    monitor().expect(0);
    acmeHas("part(fleet). bom(fleet, jet, acme, 1).");
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket", "gone from jet");
    assertThatGasketIsOpenUntilThePumpHasABill();
  }

  @Test
  void aFindingStaysOutOfSightWhenItsOtherUseEnds() throws IOException {
    acmeHas("bom(jet, gasket, seal, 1).");
    certify("pump", VALID, GASKET);
    monitor().expect(0);
    certify("pump", VALID, "");
    monitor().expect(0);
    acmeHas("");
    assertThatGasketIsOpenUntilThePumpHasABill();
  }

  @Test
  void aBillThatWasBackOnlyInAnIncompleteAuditIsLostAgain() throws IOException {
    certify("pump", VALID, "");
    monitor().expect(0);
    certify("pump", VALID, GASKET);
    breakRulesOf("wheel");
    assertThat(monitor().expect(3).out()).contains("New findings:\n  gasket");
    certify("pump", VALID, "");
    certify("wheel", VALID);
    assertThatGasketIsOpenUntilThePumpHasABill();
  }

  private void assertThatGasketIsOpenUntilThePumpHasABill() throws IOException {
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
    certify("pump", VALID);
    assertThat(monitor().expect(0).out()).contains("Resolved:\n  gasket", "In all: 0 findings");
  }

  @Test
  void aBillIsLostEvenIfItsPartMovesToAnotherNonMember() throws IOException {
    acmeHas("outside(tesa). bom(jet, panel, tesa, 1). bom(panel, gasket, seal, 1).");
    monitor().expect(0);
    acmeHas("outside(zenith). bom(jet, panel, zenith, 1).");
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
  }

  @Test
  void aBillIsLostEvenIfItsPartPassedUntilItMovedToANonMember() throws IOException {
    acmeHas(OWN_PANEL);
    assertThat(monitor().expect(0).out()).contains("gasket").doesNotContain("panel");
    acmeHas(BOUGHT_PANEL);
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
    assertThat(monitor().expect(0).out()).contains("no change", "still open:\n  gasket");
    acmeHas(BOUGHT_PANEL + "raw(panel).");
    assertThat(monitor().expect(0).out()).contains("Resolved:\n  gasket");
  }

  @Test
  void aBillThatOnlyIncompleteAuditsSawIsLostWhenItsPartIsBought() throws IOException {
    monitor().expect(0);
    breakRulesOf("wheel");
    acmeHas(OWN_PANEL);
    assertThat(monitor().expect(3).out()).contains("New findings:\n  gasket");
    acmeHas(BOUGHT_PANEL + "waiver(panel, tesa, stock, dana, 2099-01-01, \"\", \"\").");
    monitor().expect(3);
    certify("wheel", VALID);
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
  }

  @Test
  void aFindingIsResolvedByANonMembersPartThatNeverHadABill() throws IOException {
    acmeHas("bom(jet, gasket, seal, 1).");
    monitor().expect(0);
    acmeHas(BOUGHT_PANEL);
    assertThat(monitor().expect(0).out()).contains("Resolved:\n  gasket");
  }

  @Test
  void aFailedQuestionAboutEarlierBillsWithholdsNoFindingAndResolvesNone() throws Exception {
    acmeHas(OWN_PANEL);
    monitor().expect(0);
    acmeHas(BOUGHT_PANEL);
    certify("wheel", "2020-01-01");
    assertThat(monitorWithoutEarlierBills())
        .contains("New findings", "wheel from wheel")
        .doesNotContain("Resolved");
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
  }

  @Test
  void aFailedQuestionAboutEarlierBillsIsAskedAgain() throws Exception {
    acmeHas("bom(jet, gasket, seal, 1).");
    monitor().expect(0);
    acmeHas(BOUGHT_PANEL);
    assertThat(monitorWithoutEarlierBills()).contains("INCOMPLETE").doesNotContain("Resolved");
    assertThat(monitor().expect(0).out()).contains("Resolved:\n  gasket");
  }

  @Test
  void aBillIsLostEvenIfItsProductGoesIntoAnotherThatNight() throws IOException {
    certify("pump", VALID, GASKET);
    monitor().expect(0);
    certify("pump", VALID, "");
    acmeHas("part(fleet). bom(fleet, jet, acme, 1).");
    assertThatGasketIsOpenUntilThePumpHasABill();
  }

  @Test
  void aBillIsLostIfItsNumberNowComesFromANonMemberThatAnotherProductHadItFrom()
      throws IOException {
    String spare = "outside(tesa). part(kit). bom(kit, pump, tesa, 1). part(van).";
    certify("pump", VALID, GASKET);
    cluster.owner("acme").installRules(StandardRules.text() + spare + "bom(van, pump, pump, 1).");
    assertThat(monitor().expect(0).out()).contains("gasket");
    cluster.owner("acme").installRules(StandardRules.text() + spare + "bom(van, pump, tesa, 1).");
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
  }

  private String monitorWithoutEarlierBills() throws IOException {
    HttpServer relay =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            MonitorTest::relayAllButEarlierBills);
    relay.start();
    try {
      URI address = URI.create("http://127.0.0.1:" + relay.getAddress().getPort());
      Path mail = folder.resolve("mail");
      var delivery = new ShellDelivery("cat > " + mail);
      PeerClient acme = cluster.owner("acme").at(address);
      assertThatThrownBy(() -> Monitor.run(acme, folder, 30, Duration.ofSeconds(30), delivery))
          .isInstanceOf(Failure.class);
      return Files.readString(mail);
    } finally {
      relay.stop(0);
    }
  }

  private static void relayAllButEarlierBills(HttpExchange exchange) throws IOException {
    try (exchange;
        var http = HttpClient.newHttpClient()) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (body.contains("upstream")) {
        exchange.sendResponseHeaders(500, -1);
        return;
      }
      URI node = cluster.owner("acme").nodes().getFirst();
      var request =
          HttpRequest.newBuilder(node.resolve(exchange.getRequestURI()))
              .version(HttpClient.Version.HTTP_1_1)
              .header("Authorization", exchange.getRequestHeaders().getFirst("Authorization"))
              .header("Content-Type", "application/json")
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofString(body));
      var reply = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
      exchange.getResponseHeaders().put("Content-Type", reply.headers().allValues("Content-Type"));
      exchange.sendResponseHeaders(reply.statusCode(), 0);
      exchange.getResponseBody().write(reply.body());
    }
  }

  @Test
  void aStateWithoutVersionsTakesThemFromItsLastRecord() throws IOException {
    acmeHas(OWN_PANEL);
    monitor().expect(0);
    Files.writeString(folder.resolve("state.json"), asSecondFormatWithoutVersions().toString());
    acmeHas(BOUGHT_PANEL);
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
  }

  @Test
  void aBillIsLostEvenIfItsMakerGivesNoEvidence() throws IOException {
    String silent =
        """
        .export source, component, evidence, accepted.
        .decl component(a: text, p: text, m: text, q: decimal, s: text).
        .decl evidence(p: text, s: text, b: text, n: int, c: text, f: date, u: date).
        accepted("AS9100").
        source(A, P, M) :- component(A, P, M, _, _).
        """;
    var pump = cluster.owner("pump");
    pump.installRules(
        silent + "component(pump, gasket, seal, 1, seal).",
        InstallFlag.WIDEN,
        InstallFlag.DISCARD_OWN_RULES);
    assertThat(monitor().expect(0).out()).contains("gasket", "no evidence");
    pump.installRules(silent, InstallFlag.DISCARD_OWN_RULES);
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
  }

  @Test
  void aBillIsLostEvenIfItWasOutdatedAlready() throws IOException {
    String panel = BOUGHT_PANEL + "coming_line(panel, wheel, wheel, 2020-01-01).";
    acmeHas(panel + "bom(panel, gasket, seal, 1).");
    monitor().expect(0);
    acmeHas(panel);
    assertThat(monitor().expect(0).out()).contains("still open:\n  gasket");
  }

  @Test
  void theRevocationOfANonMembersPartIsToldWithItsDay() throws IOException {
    acmeHas(BOUGHT_PANEL);
    monitor().expect(0);
    String revocations = "";
    for (String day : List.of("2021-01-01", "2020-01-01")) {
      revocations += "revoked(panel, \"AS9100\", %s).".formatted(day);
      acmeHas(BOUGHT_PANEL + revocations);
      assertThat(monitor().expect(0).out()).contains(": 1 changed\n", "revoked on " + day);
    }
  }

  @Test
  void anUnknownSupplierHidesNothingAboutANonMembersPart() throws IOException {
    LocalDate soon = LocalDate.now(ZoneOffset.UTC).plusDays(9);
    String tape = "bom(jet, knob, knobs, 1). outside(tesa). bom(jet, tape, tesa, 1).";
    acmeHas(tape + "site_certificate(tesa, \"AS9100\", n, i, 2020-01-01, %s).".formatted(soon));
    assertThat(monitor().expect(3).out()).contains("tape from acme: its last good day is " + soon);
    acmeHas(tape);
    assertThat(monitor().expect(3).out()).contains("New findings:\n  tape from acme", "0 expiring");
  }

  @Test
  void aPartThatComesToRestOnItsWaiverAloneIsTold() throws IOException {
    String tape =
        "outside(tesa). bom(jet, tape, tesa, 1). waiver(tape, tesa, old, dana, 2099-06-01, \"\","
            + " \"\").";
    acmeHas(tape + "site_certificate(tesa, \"AS9100\", n, i, 2020-01-01, 2099-01-01).");
    monitor().expect(0);
    acmeHas(tape);
    assertThat(monitor().expect(0).out()).contains("1 changed", "not_vouched_for");
  }

  @Test
  void aStateOfTheFirstFormatTellsNothingAgain() throws IOException {
    acmeHas("outside(tesa). bom(jet, tape, tesa, 1).");
    Files.writeString(
        folder.resolve("state.json"),
        """
        {"format":1,"peer":"acme","made":7,"sent":7,"reported":{"open":[{"part":"tape","maker":"acme",
         "status":"bought from non-member tesa","expires":"","result":"finding","note":"","products":["jet"]}],
         "expiring":[],"out_of_reach":[]}}
        """);
    assertThat(monitor().expect(0).out()).contains("digest 8 for acme: no change", "1 finding");
  }

  @ParameterizedTest
  @CsvSource({
    "'',true,true,true",
    "'bom(panel, gasket, seal, 1).',true,true,false",
    "'',false,true,true",
    "'',true,false,false"
  })
  void aStateOfTheFirstFormatResolvesAFindingOnlyBesideAPartKnownToHaveHadNoBill(
      String bill, boolean wasComplete, boolean hasRecord, boolean isResolved) throws IOException {
    String panel = "bom(jet, panel, acme, 1).";
    acmeHas(panel + " bom(jet, gasket, seal, 1). " + bill);
    monitor().expect(0);
    leaveAsFirstFormat(wasComplete);
    if (!hasRecord) {
      Files.delete(folder.resolve("records/00001.json"));
    }
    acmeHas(panel);
    assertThat(monitor().expect(0).out().contains("1 resolved")).isEqualTo(isResolved);
  }

  @ParameterizedTest
  @CsvSource({"2019-12-31,false", "2020-01-01,true"})
  void aFormerBillIsLookedForOnTheDayOfTheLastRun(String day, boolean isResolved)
      throws IOException {
    String panel = "bom(jet, panel, acme, 1). bom(panel, gasket, seal, 1) :- today < 2020-01-01.";
    acmeHas(panel + " bom(jet, gasket, seal, 1).");
    monitor().expect(0);
    leaveAsFirstFormat(true);
    Path file = folder.resolve("records/00001.json");
    var record = (ObjectNode) MonitorJson.MAPPER.readTree(file.toFile());
    Files.writeString(file, record.put("today", day).toString());
    acmeHas(panel);
    assertThat(monitor().expect(0).out().contains("1 resolved")).isEqualTo(isResolved);
  }

  @ParameterizedTest
  @CsvSource({"true,true,true", "false,true,false", "true,false,false"})
  void aStateOfTheFirstFormatResolvesAFindingOnlyBesideALoopKnownToHaveBeenThere(
      boolean wasThere, boolean keepsVersions, boolean isResolved) throws IOException {
    String loop = "part(a). part(b). bom(jet, a, acme, 1). bom(a, b, acme, 1).";
    String back = " bom(b, a, acme, 1).";
    acmeHas(loop + (wasThere ? back : " raw(b).") + " bom(jet, gasket, seal, 1).");
    monitor().expect(0);
    leaveAsFirstFormat(true);
    if (!keepsVersions) {
      Path file = folder.resolve("records/00001.json");
      var record = (ObjectNode) MonitorJson.MAPPER.readTree(file.toFile());
      record.withObjectProperty("versions").put("acme", 1_000_000).put("departed", 1);
      Files.writeString(file, record.toString());
    }
    acmeHas(loop + back);
    assertThat(monitor().expect(0).out().contains("1 resolved")).isEqualTo(isResolved);
  }

  @Test
  void aStateOfTheFirstFormatKeepsWhatOnlyAnIncompleteAuditFoundInsideADoubt() throws IOException {
    String panel = "bom(jet, panel, acme, 1).";
    acmeHas(panel + " bom(jet, shim, seal, 1).");
    monitor().expect(0);
    acmeHas(panel + " bom(panel, gasket, seal, 1).");
    breakRulesOf("wheel");
    monitor().expect(3);
    leaveAsFirstFormat(false);
    certify("wheel", VALID);
    acmeHas(panel);
    monitor().expect(0);
    JsonNode digest = MonitorJson.MAPPER.readTree(folder.resolve("digests/00003.json").toFile());
    assertThat(digest.path("out_of_sight").findValuesAsText("part")).containsOnly("gasket");
    assertThat(digest.path("text").asText()).contains("1 resolved");
  }

  private ObjectNode asSecondFormatWithoutVersions() throws IOException {
    var state = (ObjectNode) MonitorJson.MAPPER.readTree(folder.resolve("state.json").toFile());
    var reported = state.withObjectProperty("reported").remove(List.of("audits", "values"));
    var open = MonitorJson.MAPPER.createArrayNode();
    for (var each : reported.path("open")) {
      var row = (ObjectNode) each.path("row");
      if (row.remove("form").asText().isEmpty()) {
        row.remove(List.of("gap")).set("supplier", row.remove("about"));
        open.add(((ObjectNode) each).remove(List.of("unasked")));
      }
    }
    reported.set("open", open);
    return state.put("format", 2);
  }

  private void leaveAsFirstFormat(boolean wasComplete) throws IOException {
    ObjectNode state = asSecondFormatWithoutVersions();
    var earlier = MonitorJson.MAPPER.createObjectNode();
    var open = earlier.putArray("open");
    for (var each : state.at("/reported/open")) {
      open.add(((ObjectNode) each.path("row")).remove(List.of("supplier", "reasons")));
    }
    earlier.putArray("expiring");
    var absent = earlier.putArray("out_of_reach");
    if (!wasComplete) {
      absent.addObject().put("peer", "pump").put("reason", "unreachable").put("since", "");
    }
    state.put("format", 1).set("reported", earlier);
    Files.writeString(folder.resolve("state.json"), state.toString());
  }

  @Test
  void anOldStateIsRefusedAndAKilledRunsFilesAreNot() throws IOException {
    monitor().expect(0);
    Path state = folder.resolve("state.json");
    String old = Files.readString(state);
    Files.move(folder.resolve("digests/00001.json"), folder.resolve("digests/00001.draft"));
    Files.writeString(folder.resolve("digests/00002.draft"), "unsent");
    Files.writeString(folder.resolve("records/00002.json"), "kept");
    monitor().expect(0);
    assertThat(folder.resolve("digests").toFile().list()).containsOnly("00001.json", "00002.json");
    assertThat(folder.resolve("records/00002.json")).hasContent("kept");
    Files.writeString(state, old);
    assertThat(monitor().expect(2).err()).contains("older than digest 2");
  }

  @Test
  void aDigestSaysWhenEachMemberLastWrote() throws IOException {
    monitor().expect(0);
    Map<String, Instant> times = new HashMap<>();
    MonitorJson.MAPPER
        .readTree(folder.resolve("digests/00001.json").toFile())
        .path("written_at")
        .forEachEntry((member, time) -> times.put(member, Instant.parse(time.asText())));
    assertThat(times).containsOnlyKeys("acme", "pump", "seal", "wheel");
    assertThat(Verdicts.silentMembers(times, Instant.now().plus(Duration.ofDays(3)))).isEmpty();
    assertThat(Verdicts.silentMembers(times, Instant.now().plus(Duration.ofDays(5)))).hasSize(4);
  }

  @Test
  void aSuppliersTextMakesNoLinkOrMentionInAChat() throws IOException {
    acmeHas("bom(jet, \"[here](https://x.example) @channel\", seal, 1).");
    assertThat(monitor().expect(0).out()).contains("channel").doesNotContain("](", "@channel");
  }

  @Test
  void aRunThatGetsNoAnswerSaysSoAndForgetsNothing() throws IOException {
    certify("seal", "2020-01-01");
    monitor().expect(0);
    assertThat(monitor("--token", "expired").expect(1).out())
        .contains("NO AUDIT", "token", "Last known: 1 finding");
    assertThat(monitor().expect(0).out()).contains("digest 3 for acme: no change");
  }

  @Test
  void aCommandGetsWhatFailedBeforeAndASuppliersTextStaysText() throws IOException {
    acmeHas("bom(jet, \"$(false)\\nResolved:<!channel>\", seal, 1).");
    assertThat(monitor("--command", "exit 7").expect(1).err()).contains("exited with 7");
    Path mail = folder.resolve("mail");
    monitor("--command", "{ echo \"[$PEERLOG_DIGEST_SUBJECT]\"; cat; } >> " + mail).expect(0);
    assertThat(Files.readString(mail))
        .containsSubsequence(
            "[Peerlog digest 1 for acme: 1 new]",
            "  $(false)\\nResolved:\\u003c!channel>",
            "[Peerlog digest 2 for acme: no change]");
  }

  @ParameterizedTest
  @CsvSource({
    "--webhook, ftp://localhost/, https://",
    "--webhook, http://localhost/, PEERLOG_WEBHOOK_SECRET",
    "--command, '', is empty",
    "--days, -1, from 0"
  })
  void aBadOptionIsNamedAndChangesNothing(String option, String value, String cause) {
    assertThat(monitor(option, value).expect(2).err()).contains(cause);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aStateThatIsAnothersOrDamagedOrLostIsRefused() throws IOException {
    monitor().expect(0);
    assertThat(cluster.run("pump", "monitor", "--state", folder).expect(2).err())
        .contains("the monitor of acme");
    Files.writeString(folder.resolve("state.json"), "{\"format\": 1, \"peer\": \"acme\"}");
    assertThat(monitor().expect(2).err()).contains("is damaged");
    Files.delete(folder.resolve("state.json"));
    assertThat(monitor().expect(2).err()).contains("is missing");
    assertThat(folder.resolve("digests").toFile().list()).hasSize(1);
  }

  private void receive(HttpExchange exchange) throws IOException {
    try (exchange) {
      var headers = exchange.getRequestHeaders();
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (receiver != Receiver.REFUSING) {
        posts.add(
            new Post(
                headers.getFirst("webhook-id"),
                headers.getFirst("webhook-timestamp"),
                headers.getFirst("webhook-signature"),
                body));
      }
      if (receiver != Receiver.LOSING_ITS_REPLY) {
        exchange.sendResponseHeaders(receiver == Receiver.WORKING ? 204 : 503, -1);
      }
    }
  }

  private List<JsonNode> signedDigestsOnceEach() throws Exception {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(SECRET, "HmacSHA256"));
    Map<String, String> bodies = new HashMap<>();
    List<JsonNode> digests = new ArrayList<>();
    for (Post post : posts) {
      byte[] code = mac.doFinal(String.join(".", post.id, post.time, post.body).getBytes(UTF_8));
      assertThat(post.signature).isEqualTo("v1," + Base64.getEncoder().encodeToString(code));
      if (bodies.putIfAbsent(post.id, post.body) == null) {
        digests.add(MonitorJson.MAPPER.readTree(post.body));
      }
      assertThat(bodies).containsEntry(post.id, post.body);
    }
    return digests;
  }

  private Result monitor(String... options) {
    List<Object> words = new ArrayList<>(List.of("monitor", "--state", folder));
    words.addAll(List.of(options));
    return cluster.run("acme", words.toArray());
  }

  private static void acmeHas(String more) throws IOException {
    cluster
        .owner("acme")
        .installRules(
            StandardRules.text()
                + """
                site_certificate(acme, "AS9100", n, i, 2020-01-01, 2099-01-01).
                part(jet). bom(jet, pump, pump, 1).
                part(CART). bom(CART, wheel, wheel, 1). bom(CART, seal, seal, 1).
                """
                    .replace("CART", "\"cart, \\\"B\\\"\"")
                + more);
  }

  /** Each supplier is named for the one part that it makes. */
  private static void certify(String part, String until) throws IOException {
    certify(part, until, BILLS.getOrDefault(part, ""));
  }

  private static void certify(String part, String until, String bill) throws IOException {
    cluster
        .owner(part)
        .installRules(
            StandardRules.text()
                + "part(%1$s). certificate(%1$s, \"AS9100\", %2$s, 2019-01-01)."
                    .formatted(part, until)
                + bill);
  }

  private static void breakRulesOf(String supplier) throws IOException {
    cluster.owner(supplier).installRules("");
  }
}
