package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query does not fail on a peer or a value that the asked peer's own facts rule out. */
class UnneededCallsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lab(P, L), failed@L(P)",
        "lab(P, L), not passed@L(P)",
        "lab(P, L), N = count { X : failed@L(X) }, N > 0",
        "tested(P)",
        "N = 6 / (3 - P), N > 0"
      })
  void aRecursionKeepsTheValueThatItsLastStepNeeds(String lastStep) {
    String maker =
        """
        .export failed_in.
        bom(1, 2, a). bom(1, 3, a). lab(2, b). lab(3, nobody). watched(2).
        tested(P) :- lab(P, L), failed@L(P).
        failed_in(A, P) :- bom(A, P, _), %s.
        failed_in(A, P) :- bom(A, C, S), failed_in@S(C, P).
        """
            .formatted(lastStep);
    var answer =
        new Peers(maker, ".export failed, passed. failed(2). passed(9).")
            .asOwner("?- watched(P), failed_in(1, P).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"supplier(_M)", "supplier(_N), _M = _N"})
  void callsKeepTheirOrderWhenALocalRelationNamesThePeer(String namer) {
    var answer =
        new Peers(
                "supplier(b).",
                ".export part. part(1).",
                ".export quote. .mode quote(+, ?). quote(1, 5). quote(2, 6).")
            .asOwner("?- part@_M(P), quote@c(P, Cents), %s.".formatted(namer));
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1 5");
  }
}
