package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.client.Load;
import org.peerlog.client.LoadReport;
import org.peerlog.client.PeerClient;
import org.peerlog.client.RefusedException;
import org.peerlog.client.Section;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.StaleException;
import org.peerlog.datalog.store.Write;
import org.peerlog.server.http.exchange.HttpLimits;

/** The copy holds the one fact e(1, "one"), at version 7. */
@Timeout(60)
class LoadRoutesTest {
  private static final String REPLACE = "{'relation': 'e', 'mode': 'replace'} ";
  private static final String END = " {'end': true}";

  private final TestApi api;
  private final PeerClient client;

  LoadRoutesTest(@TempDir Path folder) throws Exception {
    api = new TestApi(folder, new HttpLimits(1, 100, 1 << 20, 2, Duration.ofHours(1)));
    client = api.loader();
  }

  @AfterEach
  void close() throws Exception {
    api.close();
  }

  @Test
  void aFirstLoadCannotReplaceRulesThatWereInstalledMeanwhile() throws Exception {
    api.copy.isNew = true;
    api.copy.outcome = _ -> CompletableFuture.failedFuture(new ConflictException(0, 1));
    var _ =
        api.asOwner(
            "POST /load", "{\"relation\": \"part\", \"mode\": \"add\"} [\"WING\"] {\"end\": true}");
    assertThat(api.copy.writes)
        .filteredOn(Write.Rules.class::isInstance)
        .singleElement()
        .satisfies(rules -> assertThat(rules.ifVersion()).hasValue(0));
  }

  /** Two busy virtual threads on one core starve the rest, and with them all other requests. */
  @Test
  void aLoadDoesNotRunOnAVirtualThread() throws Exception {
    var loader = new CompletableFuture<Thread>();
    api.copy.outcome =
        _ -> {
          loader.complete(Thread.currentThread());
          return CompletableFuture.completedFuture(8L);
        };
    assertThat(api.asOwner("POST /facts/e", "n,t\n2,two").status()).isEqualTo(200);
    assertThat(loader.get().isVirtual()).isFalse();
  }

  @Test
  void aDryRunCountsAndShowsWhatALoadThenChanges() throws Exception {
    Load load =
        Load.of(
            out -> {
              out.section(Section.replace("e"));
              out.row(2, 2L, "two");
              out.row(3, 2L, "two");
            });
    var changes = new LoadReport.Relation(2, 1, 1, List.of(List.of(2L, "two")), List.of());
    assertThat(
            api.asOwner("PUT /facts/e?dry_run=true", "n,t\n2,two")
                .json()
                .at("/relations/e/sample_removed"))
        .hasToString("[[1,\"one\"]]");
    LoadReport dry = client.load(load.dryRun(true));
    assertThat(List.of(dry.dryRun(), dry.version())).containsExactly(true, 7L);
    assertThat(dry.relations()).containsEntry("e", changes);
    assertThat(api.copy.writes).isEmpty();
    LoadReport real = client.load(load.dryRun(false).ifVersion(7));
    assertThat(List.of(real.dryRun(), real.version())).containsExactly(false, 8L);
    assertThat(real.relations()).containsEntry("e", changes);
    assertThat(api.copy.writes.getFirst().ifVersion()).hasValue(7);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        REPLACE + "[2, 'two'] | may have been cut short",
        REPLACE + "[2, 'tw | not JSON",
        REPLACE + END + " [2, 'two'] | nothing may follow the end",
        REPLACE + "{'end': false} | needs a relation and a mode",
        "[2, 'two']" + END + " | must start with a section",
        REPLACE + "[2]" + END + " | has 1 values",
        REPLACE + "[2, 'two', 3]" + END + " | over 2 values",
        REPLACE + "['two', 2]" + END + " | n is not of type int",
        REPLACE + "[2, null]" + END + " | must be text",
        REPLACE + "0 [2, 'two']" + END + " | a whole number from 1",
        "{'relation': 'e'}" + END + " | needs a relation and a mode",
        "{'relation': 'e', 'mode': 'sync'}" + END + " | add, remove or replace",
        "{'relation': 'f', 'mode': 'add'}" + END + " | no relation called f",
        "{'relation': 'e', 'mode': 'replace', 'were': {'n': 1}}" + END + " | not a field",
        "{'relation': 'e', 'mode': 'replace', 'where': null}" + END + " | must be an object",
        "{'relation': 'e', 'mode': 'replace', 'where': {'m': 1}}"
            + END
            + " | a column that e lacks",
        "{'relation': 'e', 'mode': 'replace', 'where': {'n': 'x'}}" + END + " | the wrong type",
        "{'relation': 'e', 'mode': 'replace', 'where': {'n': 1}} [2, 'x']"
            + END
            + " | lacks the values",
        "{'relation': 'e', 'mode': 'remove', 'where': {'n': 1}}"
            + END
            + " | only a section that replaces"
      })
  void aBodyThatIsWrongOrUnfinishedChangesNothing(String body, String message) throws Exception {
    TestApi.Reply reply = api.asOwner("POST /load", body.replace('\'', '"'));
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().at("/error/message").asText()).contains(message);
    assertThat(api.copy.writes).isEmpty();
  }

  @Test
  void aBadRowIsNamedByItsSourceAndLineThoughMillionsFollowIt() {
    Load load =
        Load.of(
            out -> {
              out.section(Section.add("e").source("e.csv"));
              out.row(40, 2L, "two");
              out.row(41, 3L, "x".repeat(50_000));
              for (long line = 42; line < 2_000_000; line++) {
                out.row(line, line, "more");
              }
            });
    assertThatThrownBy(() -> client.load(load))
        .isInstanceOfSatisfying(
            RefusedException.class,
            e -> assertThat(e.source() + ":" + e.line().orElse(0)).isEqualTo("e.csv:41"))
        .hasMessageContaining("8 KiB");
  }

  @Test
  void rowsThatFailHalfWayAreRethrownAndChangeNothing() {
    var failure = new IllegalStateException("line 3 is bad");
    Load load =
        Load.of(
            out -> {
              out.section(Section.replace("e"));
              for (long line = 1; line < 50_000; line++) {
                out.row(line, line, "some");
              }
              throw failure;
            });
    assertThatThrownBy(() -> client.load(load)).isSameAs(failure);
    assertThat(api.copy.writes).isEmpty();
  }

  @Test
  void aLoadThatAWriteOvertakesIsRedoneWithThatRelationHeld() throws Exception {
    api.copy.outcome =
        n ->
            n == 1
                ? CompletableFuture.failedFuture(new StaleException(Set.of("e")))
                : CompletableFuture.completedFuture(9L);
    JsonNode reply = api.asOwner("PUT /facts/e", "n,t\n2,two\n").json();
    assertThat(reply.get("version").asInt()).isEqualTo(9);
    assertThat(api.copy.holds).containsExactly(Set.of("e"));

    api.copy.outcome = _ -> CompletableFuture.failedFuture(new StaleException(Set.of("e")));
    assertThat(api.asOwner("PUT /facts/e", "n,t\n2,two\n").status()).isEqualTo(503);
  }

  /** The member has one turn, and the long load never waits for its client. */
  @Test
  void aShortLoadDoesNotWaitForALongOneWhoseProgressShows() throws Exception {
    var progress = new CompletableFuture<Load.Progress>();
    var shortOneIsSaved = new CompletableFuture<Long>();
    Load endless =
        Load.of(
                out -> {
                  out.section(Section.add("e"));
                  for (long line = 1; !shortOneIsSaved.isDone(); line++) {
                    out.row(line, line % 1000, "again");
                  }
                })
            .onProgress(
                now -> {
                  if (now.done() > 20_000) {
                    progress.complete(now);
                  }
                });
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var longOne = threads.submit(() -> client.load(endless));
      try {
        assertThat(progress.get().phase()).isEqualTo("receiving");
        assertThat(api.asOwner("POST /facts/e", "n,t\n2,two\n").json().get("version").asInt())
            .isEqualTo(8);
      } finally {
        shortOneIsSaved.complete(8L);
      }
      assertThat(longOne.get().added()).isEqualTo(1000);
    }
    assertThat(api.asOwner("GET /load", "").json().get("loads")).isEmpty();
  }
}
