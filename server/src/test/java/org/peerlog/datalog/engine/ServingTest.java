package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.path.PathSettings;

/** Learning yields at the nodes that know themselves to be serving. Peer b's primary is node 2. */
class ServingTest {
  @ParameterizedTest
  @ValueSource(strings = {"?- p@b(X).", "?- source@b(1, P, M), status@M(P, S)."})
  void aQueryMarksItsOriginAndItsSuppliersForAWhile(String query) {
    String rules =
        """
        .export p, source, status.
        p(1). bom(1, 2, b). status(2, ok).
        source(A, P, S) :- bom(A, P, S).
        source(A, P, M) :- bom(A, C, S), source@S(C, P, M).
        """;
    Peers peers = new Peers("", rules).withPaths(PathSettings.of(1 << 20, 12));
    assertThat(peers.hints(2).isServing()).isFalse();

    assertThat(peers.asOwner(query).rows()).hasSize(1);
    assertThat(peers.hints(0).isServing()).isTrue();
    assertThat(peers.hints(2).isServing()).isTrue();

    peers.pass(3000);
    assertThat(peers.hints(2).isServing()).isFalse();
  }
}
