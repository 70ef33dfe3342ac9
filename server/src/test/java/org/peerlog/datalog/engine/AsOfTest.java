package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** An answer is at the versions that {@code as_of} names, or it is not complete. */
class AsOfTest {
  private final Peers peers = new Peers("", ".export p. p(X) :- p@c(X).", ".export p. p(1).");

  @Test
  void aNewcomerThatOnlyTheOriginDoesNotKnowIsNotReadAtAnotherVersion() {
    peers.write();
    peers.forgetNewcomerAtOrigin();

    var answer = peers.finish(peers.start("?- p@b(X).", false, false, Map.of("c", 1L)));

    assertThat(answer.missing()).containsExactly("c unknown_peer");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aMisspeltNameIsNotIgnored() {
    var answer = peers.finish(peers.start("?- p@b(X).", false, false, Map.of("cc", 1L)));

    assertThat(answer.missing()).containsExactly("cc unknown_peer");
  }
}
