package org.peerlog.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.peerlog.server.http.TestApi.QUERY;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.Tokens;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.access.Issuer;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.access.Token;
import org.peerlog.peer.access.TwoCopies;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.UnavailableException;
import org.peerlog.peer.store.rocks.RocksStores;
import org.peerlog.supply.install.InstallGuard;

class RoutesTest {
  private TestApi api;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    api = new TestApi(folder, TestApi.ROOMY);
  }

  @AfterEach
  void stop() throws IOException {
    api.close();
  }

  @Test
  void openApiDescribesExactlyTheRoutesThatExist() throws Exception {
    var described = new TreeSet<String>();
    for (var path : api.call("GET //openapi.json", "", "").json().get("paths").properties()) {
      for (var operation : path.getValue().properties()) {
        String method = operation.getKey().toUpperCase(Locale.ROOT);
        JsonNode role = operation.getValue().get("x-role");
        if (role == null) {
          assertThat(api.call(method + " /" + path.getKey(), "", "").status()).isEqualTo(200);
        } else {
          described.add(
              method + " " + path.getKey().replaceAll("\\{(\\w+)}", ":$1") + " " + role.asText());
        }
      }
    }
    assertThat(api.server.routes())
        .map(
            route ->
                route.method()
                    + " "
                    + Routes.PREFIX
                    + route.path()
                    + " "
                    + route.audience().name().toLowerCase(Locale.ROOT))
        .containsExactlyInAnyOrderElementsOf(described);
  }

  @Test
  void everyRouteChecksTheTokenAndItsRole() throws Exception {
    String jwt = api.issuer.sign(Issuer.goodClaims());
    String forgedJwt = new Issuer().sign(Issuer.goodClaims());
    for (ApiRoute route : api.server.routes()) {
      String request = route.method() + " " + route.path().replace(":", "");
      for (String token : List.of("", "wrong", api.tokens.ownerOfSmelt, forgedJwt)) {
        assertThat(api.call(request, token, "{}").status()).as(request).isEqualTo(401);
      }
      for (String token : List.of(api.tokens.auditor, jwt)) {
        boolean forbidden = api.call(request, token, "{}").status() == 403;
        assertThat(forbidden)
            .as(request)
            .isEqualTo(Set.of(Audience.OWNER, Audience.LOADER).contains(route.audience()));
      }
    }
    assertThat(api.copy.writes).isEmpty();
    assertThat(api.call("GET /status", jwt, "").json().at("/caller/name").asText())
        .isEqualTo("jwt:dana");
    assertThat(api.call("GET //v1/peers/smelt/status", jwt, "").status()).isEqualTo(401);
  }

  @Test
  void aLoaderMayChangeFactsAndReadNeitherFactsNorRules() throws Exception {
    String loader = newLoader();
    Set<String> open =
        Set.of("/status", "/members", "/placement", "/declarations", "/import", "/load", "/files");
    for (ApiRoute route : api.server.routes()) {
      String request = route.method() + " " + route.path().replace(":", "");
      boolean isAllowed = open.contains(route.path()) || route.path().startsWith("/facts");
      assertThat(api.call(request, loader, "{}").status() != 403).as(request).isEqualTo(isAllowed);
    }
    assertThat(api.call("POST /facts", loader, "{}").status()).isEqualTo(200);
    assertThatThrownBy(() -> api.client(loader).asAuditor().ask("?- X = 1."))
        .hasMessageContaining("a loader's token");
  }

  @Test
  void theDeclarationsAreAProgramWithNoRuleInIt() throws Exception {
    String declaration =
        ".decl e(a: text, t: text = \"6\\\" \\\\\\n\", d: date = 2027-01-02, n: decimal = -0.5).\n";
    api.copy.programAtItsVersion = Program.parse(declaration + "secret(1). .export e.");
    assertThat(api.client(newLoader()).declarations()).isEqualTo(declaration);
  }

  private String newLoader() throws Exception {
    String body = "{\"name\": \"nightly\", \"role\": \"loader\"}";
    return api.asOwner("POST /tokens", body).json().get("token").asText();
  }

  @Test
  void aReadOnlyTokenChangesNothingAtThePrimary() throws Exception {
    String token = Tokens.readOnly(api.tokens.owner);
    assertThat(api.call("GET /tokens", token, "").status()).isEqualTo(200);
    Set<String> readingPosts = Set.of("/query", "/why", "/explain", "/rules/check");
    for (ApiRoute route : api.server.routes()) {
      if (!route.method().name().equals("GET") && !readingPosts.contains(route.path())) {
        String request = route.method() + " " + route.path().replace(":", "");
        assertThat(api.call(request, token, "{}").status()).as(request).isEqualTo(403);
      }
    }
    assertThat(api.copy.writes).isEmpty();
  }

  @Test
  void theReplicaSendsARequestForATokenToThePrimary() throws Exception {
    String body = "{\"name\": \"eli\"}";
    assertThat(api.call("POST //v1/peers/smelt/tokens", api.tokens.ownerOfSmelt, body).status())
        .isEqualTo(421);
  }

  @Test
  void aNamedTokenWorksUntilItExpiresOrIsRevoked() throws Exception {
    JsonNode brief =
        api.asOwner("POST /tokens", "{\"name\": \"eli\", \"expires_in_s\": 600}").json();
    JsonNode dana = api.asOwner("POST /tokens", "{\"name\": \"dana\"}").json();
    assertThat(statusWith(brief)).isEqualTo(200);
    api.skewMillis.set(600_000);
    assertThat(statusWith(brief)).isEqualTo(401);
    assertThat(statusWith(dana)).isEqualTo(200);
    assertThat(api.asOwner("DELETE /tokens/" + dana.get("id").asText(), "").status())
        .isEqualTo(200);
    assertThat(statusWith(dana)).isEqualTo(401);

    JsonNode listed = api.asOwner("GET /tokens", "").json();
    assertThat(listed.toString()).doesNotContain(dana.get("token").asText());
    assertThat(listed.at("/tokens/3/name").asText()).isEqualTo("owner");
    assertThat(api.asOwner("DELETE /tokens/" + listed.at("/tokens/3/id").asText(), "").status())
        .isEqualTo(400);
  }

  @Test
  @Tag("long")
  void aTokenWhoseSecretWasNeverShownDoesNotStandInForTheLastOwner() throws Exception {
    String own = api.asOwner("GET /tokens", "").json().at("/tokens/1/id").asText();
    api.tokens.cut(true);
    assertThat(api.asOwner("POST /tokens", "{\"name\": \"new\", \"role\": \"owner\"}").status())
        .isEqualTo(503);
    api.tokens.cut(false);

    TwoCopies.eventually(
        () ->
            requireNonNull(api.tokens.at(0).of(TwoCopies.ACME)).tokens().stream()
                .anyMatch(Token::revoked));
    assertThat(api.asOwner("DELETE /tokens/" + own, "").json().at("/error/message").asText())
        .contains("last owner");
  }

  @Test
  void norDoesOneThatIsStillOnItsWayToTheReplica() throws Exception {
    String own = api.asOwner("GET /tokens", "").json().at("/tokens/1/id").asText();
    api.tokens.cut(true);
    Token second = Token.mint("second", Role.OWNER, null).token();
    var _ = api.tokens.at(0).addOrWithdraw(TwoCopies.ACME, second);
    TwoCopies.eventually(
        () -> requireNonNull(api.tokens.at(0).of(TwoCopies.ACME)).tokens().contains(second));
    assertThat(api.asOwner("DELETE /tokens/" + own, "").json().at("/error/message").asText())
        .contains("last owner");
  }

  @Test
  void aRevocationIsNotConfirmedWhileAFormerCopyMayBeServing() throws Exception {
    String auditors = api.asOwner("GET /tokens", "").json().at("/tokens/0/id").asText();
    api.copy.formersHaveStopped = false;
    var reply = api.asOwner("DELETE /tokens/" + auditors, "");
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.json().at("/error/message").asText()).contains("former copy");
    api.copy.formersHaveStopped = true;
    assertThat(api.asOwner("DELETE /tokens/" + auditors, "").status()).isEqualTo(200);
  }

  @Test
  void eachWayThatAWriteOrQueryFailsHasItsStatus() throws Exception {
    api.copy.outcome = _ -> CompletableFuture.failedFuture(new ConflictException(6, 7));
    assertThat(api.asOwner("POST /facts", "{\"if_version\": 6}").status()).isEqualTo(409);
    api.copy.outcome = _ -> CompletableFuture.failedFuture(new UnavailableException("alone"));
    assertThat(api.asOwner("PUT /rules", "").status()).isEqualTo(503);
    assertThat(api.asOwner("PUT /facts/e?if_version=6", "n,t\n1,x\n").status()).isEqualTo(503);
    assertThat(
            api.call("POST //v1/peers/smelt/facts/e", api.tokens.ownerOfSmelt, "n,t")
                .header("Location"))
        .isEqualTo("http://n1/v1/peers/smelt/facts/e");

    assertThat(
            api.asOwner("POST /query", "{\"query\": \"\\n?- e(.\"}")
                .json()
                .at("/error/line")
                .asInt())
        .isEqualTo(2);
    api.isBusy = true;
    TestApi.Reply busy = api.asOwner("POST /query", QUERY);
    assertThat(busy.status()).isEqualTo(429);
    assertThat(busy.header("Retry-After")).isEqualTo("2");
    api.copy.state = CopyState.CATCHING_UP;
    assertThat(api.asOwner("POST /query", QUERY).status()).isEqualTo(503);
    assertThat(api.asOwner("GET /status", "").json().get("state").asText())
        .isEqualTo("catching_up");
  }

  /** Admission's own refusals ask for two seconds here, and the unread ones for one. */
  @Test
  void aTokenThatKeepsBeingRefusedGetsWholeRefusalsUnreadAndMayStillAskForItsStatus()
      throws Exception {
    api.isBusy = true;
    TestApi.Reply busy = api.asOwner("POST /query", QUERY);
    for (int i = 0; i < 2000 && busy.header("Retry-After").equals("2"); i++) {
      busy = api.asOwner("POST /query", QUERY);
    }
    assertThat(busy.status()).isEqualTo(429);
    assertThat(busy.header("Retry-After")).isEqualTo("1");
    assertThat(busy.json().at("/error/code").asText()).isEqualTo("busy");
    assertThat(api.asOwner("GET /status", "").status()).isEqualTo(200);
  }

  @Test
  void rulesBeginAPeerAfreshOnlyIfTheAddressSaysSo() throws Exception {
    assertThat(api.asOwner("PUT /rules", "").status()).isEqualTo(200);
    assertThat(api.asOwner("PUT /rules?afresh=true", "").status()).isEqualTo(200);
    assertThat(api.asOwner("PUT /rules?afresh=true&if_version=7", "").status()).isEqualTo(400);
    var guard = new InstallGuard(/* mayWiden= */ false, /* mayDiscardOwnRules= */ false);
    assertThat(api.copy.writes)
        .containsExactly(
            new Write.Rules("", OptionalLong.empty(), /* afresh= */ false, guard),
            new Write.Rules("", OptionalLong.empty(), /* afresh= */ true, guard));
  }

  @Test
  void anOrderToForgetMustNameAVersionThatExists() throws Exception {
    for (String body : List.of("{}", "{\"before\": 8}", "{\"before\": -1}", "{\"until\": 3}")) {
      assertThat(api.asOwner("POST /forget", body).status()).as(body).isEqualTo(400);
    }
    assertThat(api.copy.forgottenBefore).isZero();
    assertThat(api.asOwner("POST /forget", "{\"before\": 7}").json()).hasToString("{}");
    assertThat(api.copy.forgottenBefore).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "HEAD", "OPTIONS"})
  void aHealthCheckerMayUseAnyOfItsUsualMethods(String method) throws Exception {
    assertThat(api.call(method + " //healthz", "", "").status()).isEqualTo(200);
  }

  @Test
  void theConditionOnRulesIsNeverLost() throws Exception {
    assertThat(api.asOwner("PUT /rules?if_version=7", "").status()).isEqualTo(200);
    assertThat(api.copy.writes.getLast().ifVersion()).hasValue(7);
    assertThat(api.asOwner("PUT /rules?ifVersion=7", "").status()).isEqualTo(400);
    assertThat(
            api.call("PUT //v1/peers/smelt/rules?if_version=0", api.tokens.ownerOfSmelt, "")
                .header("Location"))
        .isEqualTo("http://n1/v1/peers/smelt/rules?if_version=0");
  }

  @Test
  void aCsvUploadIsOneWriteAndItsErrorsCountNoRows() throws Exception {
    String csv = "n,t\n" + "1,x\n".repeat(300_000);
    assertThat(api.asOwner("POST /facts/e", csv).json().get("rows").asInt()).isEqualTo(300_000);
    assertThat(api.copy.writes).hasSize(1);

    TestApi.Reply bad = api.asOwner("POST /facts/e", csv + "x,x\n");
    assertThat(bad.json().at("/error/line").asInt()).isEqualTo(300_002);
    assertThat(bad.json().at("/error/rows").toString()).isEqualTo("0");
    assertThat(api.copy.writes).hasSize(1);

    api.copy.outcome = _ -> CompletableFuture.failedFuture(new UnavailableException("alone"));
    TestApi.Reply reply = api.asOwner("POST /facts/e", csv);
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.json().path("error").has("rows")).as("it may yet be saved").isFalse();
  }

  /** The node reads the header by the rules that it shows, and others are installed meanwhile. */
  @Test
  void aCsvUploadIsNeverSavedUnderOtherColumnsThanItsHeaderNamed(@TempDir Path folder)
      throws Exception {
    api.copy.programAtItsVersion = Program.parse(".decl e(a: text, b: text, n: int = 1).");
    assertThat(api.asOwner("POST /facts/e", "a,b\nwing,rivet\n").status()).isEqualTo(200);
    Write upload = api.copy.writes.getFirst();

    try (var stores = new RocksStores(new StoreSettings(16 << 20, true, Duration.ofDays(1), 1))) {
      Store store = stores.open(folder);
      Write same = new Write.Rules(api.copy.programAtItsVersion.source());
      while (store.lastVersion() < api.copy.version()) {
        store.append(List.of(store.prepare(same, api.copy.epoch())));
      }
      for (String columns :
          List.of(
              "b: text, a: text, n: int = 1",
              "a: text, b: text, n: int = 2",
              "a: text, b: text, n: int = 1, m: int = 0")) {
        var _ = store.prepare(new Write.Rules(".decl e(" + columns + ")."), 1);
        assertThatThrownBy(() -> store.prepare(upload, 1))
            .hasMessageContaining("the columns of e were changed");
      }
      long last = store.prepare(same, 1).version();
      assertThat(store.prepare(upload, 1).version()).isEqualTo(last + 1);
    }
  }

  @Test
  void aConditionInTheAddressIsNeverIgnored() throws Exception {
    assertThat(api.asOwner("POST /facts?if_version=0", "{}").status()).isEqualTo(400);
    for (String parameters :
        List.of("dryrun=true", "dry_run", "dry_run=1", "dry_run=true&dry_run=false")) {
      assertThat(api.asOwner("POST /facts/e?" + parameters, "n,t\n1,x\n").status()).isEqualTo(400);
    }
    assertThat(api.asOwner("POST /facts/e?dry_run=true", "n,t\n1,x\n").status()).isEqualTo(200);
    assertThat(api.asOwner("PUT /facts/e?if_version=6", "n,t\n1,x\n").status()).isEqualTo(409);
    assertThat(api.asOwner("POST /query?as_of=1", "{\"query\": \"?- e(A, B).\"}").status())
        .isEqualTo(400);
    assertThat(api.copy.writes).isEmpty();
  }

  @Test
  void aDryRunFindsWhatAnInstallWouldAndChangesNothing() throws Exception {
    assertThat(
            api.asOwner("POST /rules/check", ".decl e(a: int, b: text). p(1).")
                .json()
                .get("relations"))
        .hasSize(2);
    for (String rules : List.of("p(X).", "", ".decl e(n: text, t: text).")) {
      assertThat(api.asOwner("POST /rules/check", rules).status()).isEqualTo(400);
    }
    assertThat(api.copy.writes).isEmpty();
  }

  @Test
  void aCopyInConflictShowsTheVersionOnItsDisk() throws Exception {
    api.copy.state = CopyState.CONFLICT;
    assertThat(api.asOwner("GET /status", "").json().get("version").asInt()).isEqualTo(7);
    assertThat(api.asOwner("GET /copies", "").json().findValuesAsText("version"))
        .containsExactly("7", "7");
  }

  @Test
  void aBackupWaitsAMomentForTheOneBeforeIt() throws Exception {
    var begun = new Semaphore(0);
    api.copy.onBackup =
        () -> {
          begun.release();
          LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
        };
    var first = new FutureTask<>(() -> api.asOwner("GET /backup", ""));
    Thread.startVirtualThread(first);
    begun.acquire();

    assertThat(api.asOwner("GET /backup", "").json().toString()).contains("has no disk");
    assertThat(first.get().status()).isEqualTo(503);
  }

  /** A virtual thread keeps its core while it reads a file, and a node may have only one. */
  @Test
  void aCountOrABackupThatHangsHoldsUpNoOtherRequest() throws Exception {
    assertThat(api.asOwner("GET /relations", "").status()).isEqualTo(200);
    assertThat(api.asOwner("GET /backup", "").status()).isEqualTo(503);
    assertThat(api.copy.diskReaders).hasSize(2).noneMatch(Thread::isVirtual);
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST /query", "POST /explain"})
  void aClientIsNotKeptWaitingForOldRulesOnADiskThatHangs(String route) {
    var disk = new Semaphore(0);
    api.copy.onWatchedRead =
        () -> {
          api.copy.isStuck = true;
          disk.acquireUninterruptibly();
        };
    String request = "{\"query\": \"?- X = 1.\", \"as_of\": {\"acme\": 7}}";
    try {
      assertTimeoutPreemptively(
          Duration.ofSeconds(20),
          () ->
              assertThatThrownBy(() -> api.asOwner(route, request))
                  .isInstanceOf(IOException.class));
      assertThat(api.copy.isStuck).isTrue();
    } finally {
      disk.release();
    }
  }

  @Test
  void anOwnerSeesSizesCopiesAndDisclosures() throws Exception {
    assertThat(api.asOwner("GET /relations", "").json().at("/relations/0/facts").asInt())
        .isEqualTo(1);
    assertThat(api.asOwner("GET /copies", "").json().findValuesAsText("role"))
        .containsExactly("primary", "replica");
    for (String asker : List.of("dana", "eli")) {
      api.disclosures.record(
          new Disclosures.Disclosure(
              1, TwoCopies.ACME, 7, TwoCopies.SMELT, TwoCopies.ACME, asker, "e", 2, 3));
    }
    JsonNode first = api.asOwner("GET /disclosures?limit=1", "").json();
    JsonNode second =
        api.asOwner("GET /disclosures?before=" + first.get("next").asText(), "").json();
    assertThat(first.findValuesAsText("asker")).containsExactly("eli");
    assertThat(second.findValuesAsText("asker")).containsExactly("dana");
    assertThat(second.findValuesAsText("caller")).containsExactly("smelt");
    assertThat(second.findValuesAsText("version")).containsExactly("7");
    assertThat(second.has("next")).isFalse();
  }

  @Test
  void theConsoleComesWithAStrictPolicyAndNothingElseIsServed() throws Exception {
    TestApi.Reply page = api.call("GET //", "", "");
    assertThat(page.header("Content-Type")).startsWith("text/html");
    assertThat(page.header("Content-Security-Policy")).startsWith("default-src 'none'");
    for (String path :
        List.of(
            "/logback.xml",
            "/console/../logback.xml",
            "/console/%2e%2e/logback.xml",
            "/console/",
            "/console/x/../../console/index.html")) {
      assertThat(api.call("GET /" + path, "", "").status()).as(path).isEqualTo(404);
    }
  }

  private int statusWith(JsonNode created) throws Exception {
    return api.call("GET /status", created.get("token").asText(), "").status();
  }
}
