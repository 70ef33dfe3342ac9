package org.peerlog.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.client.Changes;
import org.peerlog.client.Outcome;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;

/**
 * Starts from both copies of a peer as commit d52ef33 wrote them, before there were dates. They
 * hold five versions, of which the first and the fourth install these rules:
 *
 * <pre>
 * .decl note(part: text, expires: text).
 * .decl due(part: text, day: text).
 * .decl stock(count: int, part: text).
 * .index stock(part).
 * valid(P) :- note(P, Expires), Expires >= 20270101.
 * today(P) :- due(P, today).
 * rest(N) :- N = 1000-50-25.
 * early(P) :- stock(N, P), N &lt;= 2027-04-04.
 * </pre>
 */
class UpgradeIT {
  @Test
  void oldDataOpensThoughItsRulesWouldNowBeRefused(@TempDir Path scratch) throws Exception {
    try (LocalCluster cluster = LocalCluster.init(scratch, List.of("a"), 2)) {
      unpack(cluster.folder().resolve("nodes"));
      cluster.up();
      PeerClient owner = cluster.owner("a");
      assertThat(owner.status().version()).isEqualTo(5);
      assertOldVersionsAnswer(owner);

      assertThatThrownBy(() -> owner.installRules(owner.rules())).hasMessageContaining("`today`");
      String mended =
          owner.rules().replace("today", "now").replace("1000-50-25", "925")
              + ".decl expiry(day: date). fresh(D) :- expiry(D), D >= today.";
      assertThatThrownBy(() -> owner.installRules(mended)).hasMessageContaining("can't compare");
      owner.installRules(mended.replace("20270101", "\"2027\"").replace("2027-04-04", "5"));
      owner.write(new Changes().add("expiry", LocalDate.MAX.withYear(9999)));

      cluster.nodes().forEach(LocalNode::kill);
      cluster.up();
      assertThat(rows(owner, "?- fresh(D).", 7))
          .containsExactly(List.of(LocalDate.of(9999, 12, 31)));
      assertOldVersionsAnswer(owner);
    }
  }

  private static void assertOldVersionsAnswer(PeerClient owner) throws IOException {
    assertThat(rows(owner, "?- stock(N, P) order by N.", 5))
        .containsExactly(
            List.of(-7L, "nut"),
            List.of(0L, "é"),
            List.of(300L, "rivet"),
            List.of(Long.MAX_VALUE, "bolt"));
    assertThat(rows(owner, "?- stock(5, P).", 2)).containsExactly(List.of("x".repeat(200)));
    assertThat(rows(owner, "?- stock(N, nut).", 3)).containsExactly(List.of(-7L));
    assertThat(rows(owner, "?- rest(N).", 1)).containsExactly(List.of(925L));
    // The old version answered both of these, wrongly.
    for (String query : List.of("?- valid(P).", "?- early(P).")) {
      var answer = owner.ask(Query.of(query).asOf(Map.of("a", 5L)));
      assertThat(answer.rows()).isEmpty();
      assertThat(answer.outcome())
          .isInstanceOfSatisfying(
              Outcome.Incomplete.class,
              outcome ->
                  assertThat(outcome.verdict().missing().getFirst().detail())
                      .contains("can't compare"));
    }
  }

  private static List<List<Object>> rows(PeerClient peer, String query, long version)
      throws IOException {
    var answer = peer.ask(Query.of(query).asOf(Map.of("a", version)));
    var _ = answer.requireComplete();
    return answer.rows();
  }

  private static void unpack(Path nodes) throws IOException {
    try (var zip =
        new ZipInputStream(
            requireNonNull(UpgradeIT.class.getResourceAsStream("first-edition-data.zip")))) {
      while (zip.getNextEntry() instanceof ZipEntry entry) {
        Path file = nodes.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
  }
}
