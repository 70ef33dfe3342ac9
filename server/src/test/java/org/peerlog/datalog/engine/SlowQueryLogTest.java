package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A walk from a to b and then to c, which is on nodes 4 and 5. */
class SlowQueryLogTest {
  private static final String AUDIT =
      "?- source@b(\"secret-1\", Part, Maker), status@Maker(Part, S).";
  private static final String RULES =
      """
      .export source, status.
      status(P, ok) :- bom(_, P, _).
      status(P, ok) :- bom(P, _, _).
      source(A, P, S) :- bom(A, P, S).
      source(A, P, M) :- bom(A, C, S), source@S(C, P, M).
      """;

  private final Peers peers =
      new Peers(
          "",
          RULES + "bom(\"secret-1\", \"secret-2\", c).",
          RULES + "bom(\"secret-2\", \"secret-3\", c).");

  @Test
  void aSlowWalkNamesTheVisitThatItWaitedForAndNoPart() {
    askWhileCIsHeld(1, 1500);

    assertThat(peers.slowQueries)
        .singleElement()
        .asString()
        .containsPattern("slowest: node [45] sent \\d wait 1[45]\\d\\d calls 1 checks 0 queued")
        .doesNotContain("secret");
  }

  @Test
  void aQuickWalkIsNotLogged() {
    askWhileCIsHeld(1, 900);

    assertThat(peers.slowQueries).isEmpty();
  }

  @Test
  void aVisitThatGotNoReplyIsNamedToo() {
    peers.hold((from, _) -> from >= 4);
    Peers.Answer answer = peers.start(AUDIT, true, false);
    peers.pass(1200);
    peers.origin().cancel(answer.query);

    assertThat(peers.slowQueries)
        .singleElement()
        .asString()
        .containsPattern("slowest: node [45] sent \\d wait 1\\d{3} calls 1 checks 0 unanswered");
  }

  @Test
  void aCrowdOfSlowWalksGivesFewLines() {
    askWhileCIsHeld(300, 1500);

    assertThat(peers.slowQueries).hasSizeBetween(40, 50);
  }

  private void askWhileCIsHeld(int queries, int millis) {
    peers.hold((from, _) -> from >= 4);
    List<Peers.Answer> answers =
        IntStream.range(0, queries).mapToObj(_ -> peers.start(AUDIT, true, false)).toList();
    peers.pass(millis);
    peers.release();
    answers.forEach(answer -> assertThat(peers.finish(answer).rows()).hasSize(2));
  }
}
