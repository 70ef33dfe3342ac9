package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RestoredPeerTest {
  @Test
  void aQueryThatStartsOverNeverMixesTwoHistoriesOfOneVersion() {
    var peers = new Peers("", ".export p. p(first).", ".export p. p(other).");
    peers.hold((_, to) -> to == 4);
    var answer = peers.start("r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).", true, false);
    peers.pass(20);
    assertThat(answer.rows()).containsExactly("first");

    peers.restore('b', ".export p. p(second).");
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
    assertThat(answer.rows()).doesNotContain("second");
  }
}
