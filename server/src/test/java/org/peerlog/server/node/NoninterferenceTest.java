package org.peerlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.client.Changes;
import org.peerlog.client.StandardRules;

/**
 * Two consortia that differ only in facts which change no exported relation give an outsider the
 * same replies: rows, proofs, counts, errors and verdicts.
 */
@Tag("long")
class NoninterferenceTest {
  private static final String OWN_RULES =
      """
      .decl contract(part: text, supplier: text).
      .decl approved(supplier: text, country: text).
      .decl allowed(country: text).
      .decl price(part: text, cents: int).
      .decl band(cents: int).
      .export approved, allowed, band, sourced, cheap, counted, vetted, broken, quoted.
      sourced(P) :- contract(P, S), approved(S, C), allowed(C).
      cheap(P) :- price(P, Cents), band(Limit), Cents < Limit, Cents + 100 > Limit.
      counted(P) :- part(P), N = max { C : price(P, C) }, M = N + 50, band(M).
      vetted(P) :- contract(P, S), vetting@S(P).
      broken(X) :- price(_, C), X = C / 0.
      quoted(P) :- price(P, C), C > 0.
      """;

  private static LocalConsortium one;
  private static LocalConsortium other;

  @BeforeAll
  @Timeout(120)
  static void found(@TempDir Path folder) throws Exception {
    one =
        consortium(
            folder.resolve("one"),
            new Changes()
                .add("bom", "HIDDEN-JET", "BOLT", "bolts", 1)
                .add("bom", "HIDDEN-JET", "PIN", "acme", 1)
                .add("bom", "HIDDEN-JET", "TAPE", "Stickwell", 1)
                .add("bom", "HIDDEN-JET", "SHIM", "acme", 1)
                .add("contract", "PIN", "hiddenforge")
                .add("price", "PIN", 150));
    var many = new Changes();
    for (int i = 0; i < 5; i++) {
      many.add("bom", "HIDDEN-" + i, "NUT", "bolts", 2)
          .add("bom", "HIDDEN-" + i, "PIN", "acme", 2)
          .add("bom", "HIDDEN-" + i, "TAPE", "Stickwell", 2)
          .add("bom", "HIDDEN-" + i, "SHIM", "acme", 2)
          .add("product", "HIDDEN-" + i);
    }
    other =
        consortium(
            folder.resolve("other"),
            many.add("contract", "PIN", "Hidden Mill")
                .add("price", "PIN", 250)
                .add("price", "PIN", 240)
                .add("waiver", "BOLT", "bolts", "sole source", "quality", "2999-01-01"));
  }

  @AfterAll
  static void stop() {
    one.close();
    other.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "source@acme($p, P, M), status@M(P, S)",
        "component@acme($p, P, M, Q, S)",
        "status@acme($p, S)",
        "not certified@acme($p)",
        "makes@acme($p)",
        "N = count { S : certificate_of@acme($p, S, _, _) }",
        "evidence@acme($p, S, B, N, C, F, U)",
        "form__dossier@acme($p, K, A, B, C, D, E, F)",
        "form__outlook@acme($p, K, A, B, C, D, E, F)",
        "form__bill@acme($p, K, A, B, C, D, E, F)",
        "form__on_day__status@acme($p, S, 2030-01-01)",
        "uses@acme($p, bolts, A)",
        "waived@acme($p, _, R, _, _, _, _)",
        "bom@acme(A, $p, _, _)"
      })
  void theStandardRulesGiveTheSameAnswersAndCounts(String body) throws Exception {
    for (String part : new String[] {"BOLT", "NUT", "PIN", "TAPE", "SHIM", "GEAR"}) {
      String request =
          "{\"query\": \"?- %s.\", \"parameters\": {\"p\": \"%s\"}, \"profile\": true}"
              .formatted(body, part);
      assertThat(ask(one, "/query", request))
          .as(part)
          .contains("facts_read")
          .isEqualTo(ask(other, "/query", request));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sourced", "cheap", "counted"})
  void proofsAreTheSame(String relation) throws Exception {
    String request = "{\"query\": \"?- %s@acme(P).\", \"row\": [\"PIN\"]}".formatted(relation);
    assertThat(ask(one, "/why", request)).startsWith("200").isEqualTo(ask(other, "/why", request));
  }

  @ParameterizedTest
  @CsvSource({"vetted, unknown_peer", "broken, evaluation_error"})
  void failuresAreTheSame(String relation, String reason) throws Exception {
    String request = "{\"query\": \"?- %s@acme(P).\"}".formatted(relation);
    String factsRead = "\"facts_read\":\\d+";
    assertThat(ask(one, "/query", request).replaceAll(factsRead, ""))
        .contains(reason)
        .isEqualTo(ask(other, "/query", request).replaceAll(factsRead, ""));
  }

  @Test
  void theOwnerIsToldWhichNameIsUnknown() throws Exception {
    String token = one.cluster.peer("acme").ownerToken();
    assertThat(one.send("acme", token, "POST /query", "{\"query\": \"?- vetted(P).\"}"))
        .contains("hiddenforge");
  }

  @Test
  @KnownBug(id = "B622", cause = "facts_read counts private facts too")
  void aMembersOwnRulesGiveTheSameCounts() throws Exception {
    String request = "{\"query\": \"?- quoted@acme(P).\"}";
    assertThat(ask(one, "/query", request)).isEqualTo(ask(other, "/query", request));
  }

  @Test
  void theLinesOfABillCountAsFactsRead() throws Exception {
    assertThat(askOwner("?- bom($p, P, _, _).", "HIDDEN-JET")).contains("\"facts_read\":4,");
  }

  @Test
  void theSuppliersOfAPartCountAsFactsRead() throws Exception {
    assertThat(askOwner("?- bom(_, $p, S, _).", "BOLT")).contains("\"facts_read\":1,");
  }

  private static String askOwner(String query, String part) throws Exception {
    String request = "{\"query\": \"%s\", \"parameters\": {\"p\": \"%s\"}}".formatted(query, part);
    return one.send("acme", one.cluster.peer("acme").ownerToken(), "POST /query", request);
  }

  @Test
  void aLoadersDryRunIsLogged() throws Exception {
    String loader =
        one.cluster
            .owner("acme")
            .createToken("nightly", "loader", Duration.ofDays(1))
            .path("token")
            .asText();
    assertThat(
            one.send(
                "acme", loader, "POST /facts/price?dry_run=true", "part,cents\nPIN,149\nPIN,150\n"))
        .startsWith("200");
    assertThat(one.cluster.owner("acme").get("/disclosures").toString())
        .contains("\"asker\":\"nightly\",\"relation\":\"price\",\"bindings\":2,\"tuples\":1");
  }

  @Test
  void soIsAGuessThatItSaves() throws Exception {
    String loader = newLoader(one, "bold");
    assertThat(one.send("acme", loader, "POST /facts/price", "part,cents\nPIN,150\n"))
        .startsWith("200")
        .contains("\"added\":0");
    assertThat(one.cluster.owner("acme").get("/disclosures").toString())
        .contains("\"asker\":\"bold\",\"relation\":\"price\",\"bindings\":1,\"tuples\":1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT /facts/price     | part,cents
          PUT /facts/contract  | part,supplier
          PUT /facts/bom       | assembly,part,supplier,quantity
          PUT /facts/part      | id
          PUT /facts/outside   | supplier
          POST /facts/outside  | supplier;bolts
          POST /facts/bom      | assembly,part,supplier,quantity;HIDDEN JET,BOLT,bolts,2
          POST /facts/revoked  | part,standard,day;HIDDEN JET,AS9100,2020-01-01
          """)
  void aLoaderIsShownNoStoredValueThatItDidNotSend(String request, String lines) throws Exception {
    String loader =
        one.cluster
            .owner("acme")
            .createToken("feed", "loader", Duration.ofDays(1))
            .path("token")
            .asText();
    assertThat(one.send("acme", loader, request + "?dry_run=true", lines.replace(';', '\n') + "\n"))
        .matches("(?s)(200|400) .*")
        .doesNotContain("HIDDEN-JET", "hiddenforge", "Stickwell", "PIN");
  }

  @Test
  @KnownBug(id = "B1881", cause = "a load's counts are exact")
  void aLoadersDryRunGetsTheSameCounts() throws Exception {
    String request = "POST /facts/price?dry_run=true";
    String guess = "part,cents\nPIN,150\n";
    String added = "(?s).*?(\"added\":\\d+).*";
    assertThat(one.send("acme", newLoader(one, "shy"), request, guess).replaceAll(added, "$1"))
        .isEqualTo(
            other.send("acme", newLoader(other, "shy"), request, guess).replaceAll(added, "$1"));
  }

  private static String newLoader(LocalConsortium at, String name) throws Exception {
    return at.cluster
        .owner("acme")
        .createToken(name, "loader", Duration.ofDays(1))
        .path("token")
        .asText();
  }

  /** The reply to a rival's auditor, less what depends on timing, and the epochs' random names. */
  private static String ask(LocalConsortium at, String path, String request) throws Exception {
    return at.send("rival", at.cluster.peer("rival").auditorToken(), "POST " + path, request)
        .replaceAll("\"(query_id|today|elapsed_ms|messages|bytes|frames|hops|rounds)\":[^,}]+", "")
        .replaceAll("(\"(?:acme|bolts|rival)\":)\"\\p{XDigit}{16}\"", "$1");
  }

  private static LocalConsortium consortium(Path folder, Changes hidden) throws Exception {
    var made = new LocalConsortium(folder, "acme", "rival", "bolts");
    made.cluster.owner("bolts").installRules(StandardRules.text());
    made.cluster.owner("acme").installRules(StandardRules.text() + OWN_RULES);
    made.cluster
        .owner("acme")
        .write(
            hidden
                .add("part", "PIN")
                .add("part", "GEAR")
                .add("raw", "PIN")
                .add("bom", "GEAR", "PIN", "acme", 3)
                .add("certificate", "PIN", "AS9100", "2999-01-01")
                .add("outside", "Stickwell")
                .add("approved", "hiddenforge", "DE")
                .add("approved", "Hidden Mill", "JP")
                .add("allowed", "DE")
                .add("allowed", "JP")
                .add("band", 200)
                .add("band", 300));
    return made;
  }
}
