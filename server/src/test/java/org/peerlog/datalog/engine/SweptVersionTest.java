package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SweptVersionTest {
  @Test
  void aQueryWhoseOriginsVersionIsSweptUnderItEndsWithVersionGone() {
    var peers = new Peers(".decl own(x: int).", ".export p. p(1).");
    peers.hold((_, to) -> to == 2);
    var answer = peers.start("?- p@b(X), not own(X).", true, false);
    peers.pass(5);

    peers.write();
    peers.sweep();
    peers.release();

    assertThat(peers.finish(answer).missing()).containsExactly("a version_gone");
  }
}
