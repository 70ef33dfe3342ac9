package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.cli.InProcessCluster;
import org.peerlog.client.Answer;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Proof;
import org.peerlog.client.Query;

/** A small proof needs little memory, however many other answers its calls have. */
@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
@SuppressWarnings("NullAway.Init") // The fields are set before any test runs.
class ProofCostTest {
  private static final String RULES =
      """
      .decl link(assembly: int, part: int).
      .decl flaw(part: int, kind: text).
      inside(A, P) :- link(A, P).
      inside(A, P) :- link(A, C), inside(C, P).
      flawed(K) :- inside(0, P), flaw(P, K).
      """;

  private InProcessCluster cluster;
  private PeerClient acme;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    cluster = new InProcessCluster(folder, List.of("acme", "other"), "request.memory = 32MiB\n");
    acme = cluster.owner("acme");
    acme.installRules(RULES);
    var facts = new Changes().add("flaw", 1, "dent").add("flaw", 999, "burr");
    for (int part = 1; part <= 300; part++) {
      facts.add("link", part - 1, part).add("flaw", part, part < 300 ? "rust" : "crack");
    }
    acme.write(facts);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "has(K) :- inside(0, P), flaw(P, K). ?- has(K).",
        "has(burr) :- link(P, P). has(K) :- inside(0, P), flaw(P, K), link(_, P). ?- has(K).",
        "in(A, K) :- inside(A, P), flaw(P, K). has(K) :- link(0, A), in(A, K), in(0, K). ?-"
            + " has(K).",
        "in(K) :- inside(0, P), flaw(P, K). a(K) :- in(K), K < d. b(K) :- in(K), K > d."
            + " has(K) :- a(K). has(K) :- b(K). ?- has(K).",
        "first(K) :- link(0, P), flaw(P, K). has(K) :- inside(0, P), flaw(P, K), not first(K)."
            + " ?- first(dent), has(K).",
        "in(K) :- link(_, P), flaw(P, K). has(K) :- in(K), N = count { J : in(J) }, N = 3. ?-"
            + " has(K).",
        "up(298). up(P) :- up(A), link(A, P). has(K) :- up(P), flaw(P, K). ?- has(K)."
      })
  void aQuerysOwnRulesAreProvedInOneWay(String text) throws IOException {
    List<List<Object>> rows = rowsOf(query(text));
    assertThat(rows).isNotEmpty();
    for (List<Object> row : rows) {
      assertThat(flawsIn(acme.why(query(text), row))).contains(row.getFirst());
    }
    assertThatThrownBy(() -> acme.why(query(text), List.of("burr")))
        .hasMessageContaining("not in the answer");
  }

  @Test
  void unusedColumnsMultiplyNeitherTheAnswerNorItsProof() throws IOException {
    Query query = query("?- flaw(300, K), link(_, _), link(_, _), link(_, _), link(_, _).");
    assertThat(rowsOf(query)).containsExactly(List.of("crack"));
    assertThat(flawsIn(acme.why(query, List.of("crack")))).containsExactly("crack");
  }

  /** Its answer would take billions of steps, so only its proof is asked for. */
  @Test
  void theSearchForHiddenValuesEndsAtTheFirst() throws IOException {
    Query query =
        query(
            "?- flaw(300, K), link(_A, _), link(_B, _), link(_C, _), link(_D, _),"
                + " _A + _B + _C + _D = 0.");
    assertThat(flawsIn(acme.why(query, List.of("crack")))).containsExactly("crack");
  }

  @Test
  @KnownBug(id = "B762", cause = "a call with a free column in a peer's rule proves every answer")
  void aPeersOwnRulesAreProvedInOneWay() {
    assertThatCode(() -> acme.why(query("?- flawed(K)."), List.of("crack")))
        .doesNotThrowAnyException();
  }

  private List<List<Object>> rowsOf(Query query) throws IOException {
    Answer answer = acme.ask(query);
    answer.requireComplete();
    return answer.rows();
  }

  private static Query query(String text) {
    return Query.of(text).within(Duration.ofMinutes(1));
  }

  private static List<Object> flawsIn(Proof proof) {
    List<Proof> steps = new ArrayList<>(List.of(proof));
    for (int i = 0; i < steps.size(); i++) {
      steps.addAll(steps.get(i).from());
    }
    return steps.stream()
        .filter(step -> step.relation().equals("flaw") && step.by().equals("fact"))
        .map(step -> step.args().getLast())
        .toList();
  }
}
