package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's second call goes past a peer unless that peer's answers rest on another's word. */
class LocalRecursionTest {
  private static final String QUERY = "?- source@b(top, P, M), status@M(P, S).";
  private static final String RULES =
      """
      .export source, status. .mode status(+, ?). status(_P, fine).
      source(A, P, M) :- step(A, P, M).
      source(A, P, M) :- step(A, C, S), source@S(C, P, M).
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "later(A, C) :- renamed(A, B), later(B, C).",
        "later(A, C) :- later(A, B), renamed(B, C).",
        "later(A, C) :- later(A, B), later(B, C)."
      })
  void recursionWithinAPeerShipsNoMoreTuples(String recursion) {
    Peers.Answer plain = audit("step(top, hinge, c).");
    Peers.Answer renamed =
        audit(
            "renamed(first, second). renamed(second, hinge). later(A, B) :- renamed(A, B)."
                + " step(top, P, c) :- later(first, P), not renamed(P, _). "
                + recursion);

    assertThat(renamed.rows()).hasSize(3).containsExactlyInAnyOrderElementsOf(plain.rows());
    assertThat(renamed.verdict().stats().tuplesShipped())
        .isEqualTo(plain.verdict().stats().tuplesShipped());
  }

  @Test
  void recursionThatReachesAnotherPeerShowsThatPeersAnswersToNoThirdOne() {
    var peers =
        new Peers(
            "",
            """
            .export source. renamed(x, y).
            source(top, P, M) :- known(P, M), P != x.
            known(P, M) :- known(Q, M), renamed(Q, P).
            known(P, M) :- told(P, M).
            told(P, M) :- private@c(P, M).
            """,
            ".export private to a, b. private(classified, d).",
            RULES + "step(pin, wire, e).");

    assertThat(peers.asAuditor("?- source@b(top, P, M), status@M(any, S).").rows())
        .containsExactly("classified d fine");
    assertThat(peers.heardBy('d')).doesNotContain("classified");
  }

  private static Peers.Answer audit(String atFirstSupplier) {
    return new Peers(
            "",
            RULES + atFirstSupplier,
            RULES + "step(hinge, pin, d).",
            RULES + "step(pin, wire, e).",
            RULES + "step(other, part, e).")
        .asAuditor(QUERY);
  }
}
