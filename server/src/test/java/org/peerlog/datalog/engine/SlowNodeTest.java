package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Peer b is on nodes 2 and 3. Routes prefer node 2, whose reports are held back. */
class SlowNodeTest {
  private final Peers peers = new Peers("", ".export p. p(1).");

  @Test
  void aQueryTurnsFromALaggingNodeAndKeepsItsFirstVersion() {
    peers.isLagging = node -> node == 2;

    Peers.Answer answer = askAndWriteAndWait();

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1");
    assertThat(answer.verdict().versions()).containsEntry("b", 1L);
  }

  @ParameterizedTest(name = "both nodes lag: {0}")
  @ValueSource(booleans = {false, true})
  void aLongQueryKeepsItsWorkUnlessTheOtherCopyIsPrompter(boolean areLagging) {
    peers.isLagging = _ -> areLagging;

    Peers.Answer answer = askAndWriteAndWait();
    peers.release();

    assertThat(peers.finish(answer).verdict().stats().attempts()).isOne();
  }

  private Peers.Answer askAndWriteAndWait() {
    peers.hold((from, _) -> from == 2);
    Peers.Answer answer = peers.start("?- p@b(X).", true, false);
    peers.pass(20);
    peers.write();
    peers.pass(3000);
    return answer;
  }
}
