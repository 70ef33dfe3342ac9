package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.junit.jupiter.api.Test;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.LoadNote;
import org.peerlog.engine.wire.Message;

/** Which of b's two copies the queries at a use. */
class BalancingTest {
  private static final int USUAL = 2;
  private static final int OTHER = 3;

  private final Peers peers = new Peers("", ".export p. p(1).");

  @Test
  void mostQueriesLeaveABusyNodeAndAllReturnWhenItHasRecovered() {
    peers.setBusy(USUAL, 100);
    assertThat(percentAtOtherCopy()).isBetween(75, 99);
    assertThat(peers.hasProbed(0, USUAL)).isFalse();

    peers.setBusy(USUAL, 20);
    assertThat(percentAtOtherCopy()).isZero();
  }

  @Test
  void nothingMovesToAPartnerThatIsAsBusy() {
    peers.setBusy(USUAL, 100);
    peers.setBusy(OTHER, 95);
    assertThat(percentAtOtherCopy()).isZero();
  }

  @Test
  void nothingMovesFromANodeThatHasTimeToSpare() {
    peers.setBusy(USUAL, 45);
    assertThat(percentAtOtherCopy()).isZero();
  }

  @Test
  void anOriginThatIsBusierStillKeepsToItsUsualNodes() {
    peers.setBusy(USUAL, 90);
    assertThat(percentAtOtherCopy()).isPositive();

    peers.setBusy(0, 95);
    peers.setBusy(1, 95);
    assertThat(percentAtOtherCopy()).isZero();
  }

  @Test
  void theBusyNodeIsUsedIfTheOtherCopyIsLostOrSuspected() {
    peers.setBusy(USUAL, 100);
    assertThat(percentAtOtherCopy()).isPositive();

    peers.origin().suspected(OTHER);
    assertThat(percentAtOtherCopy()).isZero();
    peers.origin().lost(OTHER);
    assertThat(percentAtOtherCopy()).isZero();
  }

  @Test
  void aLiarIsNotSparedEveryQueryAndIsSoonForgotten() {
    byte[] lie = new Codec().encode(new Message.Serving(1, 0));
    LoadNote.writeBalance(lie, 255, 255);
    int spared = 0;
    for (int i = 0; i < 100; i++) {
      peers.origin().receive(USUAL, lie);
      spared += usesOtherCopy() ? 1 : 0;
    }
    assertThat(spared).isBetween(75, 99);

    peers.origin().receive(USUAL, lie);
    peers.pass(3000);
    assertThat(usesOtherCopy()).isFalse();
  }

  /** Of a hundred queries, after there has been time to adapt. */
  private int percentAtOtherCopy() {
    int count = 0;
    for (int i = -500; i < 100; i++) {
      count += usesOtherCopy() && i >= 0 ? 1 : 0;
      peers.pass(20);
    }
    return count;
  }

  private boolean usesOtherCopy() {
    IntSet reporters = new IntOpenHashSet();
    Peers.Answer answer = peers.start("?- p@b(X).", false, false);
    peers.hold(
        (from, to) -> {
          if (to == 0) {
            reporters.add((int) from);
          }
          return false;
        });
    peers.finish(answer);
    assertThat(answer.rows()).containsExactly("1");
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    return reporters.contains(OTHER);
  }
}
