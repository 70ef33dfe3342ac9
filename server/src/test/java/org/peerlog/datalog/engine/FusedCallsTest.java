package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An answer and the tail call that follows from it travel as one tuple, and mean what two did. */
class FusedCallsTest {
  private static final String AUDIT = "?- source@b(wing, P, M), status@M(P, S).";

  private static final String RULES =
      """
      .export source, status.
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      status(P, good) :- bom(P, _, _).
      """;

  @Test
  void aPartIsShippedOnceToItsMakerAndOnceToTheOrigin() {
    var peers = new Peers("", RULES + "bom(wing, spar, c).", RULES + "bom(spar, wing, b).");
    var answer = peers.asAuditor(AUDIT);
    assertThat(answer.rows()).containsExactlyInAnyOrder("spar c good", "wing b good");
    // The question, three steps round the loop, and two rows.
    assertThat(answer.verdict().stats().tuplesShipped()).isEqualTo(1 + 3 + 2);
  }

  /** The spar's sources are asked for at once, and the spar itself is found a step later. */
  @Test
  void aPartWhoseSourcesWereAskedForEarlierStillGetsItsRow() {
    String alike = "alike(wing, spar, d). source(P, X, M) :- alike(P, C, S), source@S(C, X, M).";
    var peers =
        new Peers(
            "",
            RULES + alike + "bom(wing, rib, c).",
            RULES + "bom(rib, spar, d).",
            RULES + "bom(spar, rib, c).");
    var answer = peers.asAuditor(AUDIT);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrder("rib c good", "spar d good");
  }
}
