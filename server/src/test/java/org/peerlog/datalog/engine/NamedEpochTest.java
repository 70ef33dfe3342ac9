package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;

/** A chain from a to c, whose every version is of epoch 1. */
class NamedEpochTest {
  private final Peers peers =
      new Peers(".export p. p(X) :- p@b(X).", ".export p. p(X) :- p@c(X).", ".export p. p(1).");

  @Test
  void aVersionInItsOwnEpochRepeatsTheAnswer() {
    Verdict verdict = askAt("c", 1);

    assertThat(verdict.isComplete()).isTrue();
    assertThat(verdict.stats().rows()).isOne();
    assertThat(verdict.epochs()).hasSize(3).containsEntry("c", "0000000000000001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void aVersionInAnotherEpochIsGoneAndGivesNoRow(String peer) {
    Verdict verdict = askAt(peer, 3);

    assertThat(verdict.missing()).containsExactly(Missing.otherHistory(peer));
    assertThat(verdict.stats().rows()).isZero();
  }

  private Verdict askAt(String peer, long epoch) {
    peers.namedEpochs = Map.of(new Question.Version(peer, 1), epoch);
    return peers.finish(peers.start("?- p(X).", false, false, Map.of(peer, 1L))).verdict();
  }
}
