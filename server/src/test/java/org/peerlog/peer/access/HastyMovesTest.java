package org.peerlog.peer.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.KnownBug;

/**
 * Stories that the {@link TokenSimulation} found. The peer begins on nodes 0 and 1, with three
 * tokens.
 */
class HastyMovesTest {
  private TokenSimulation peer;

  @BeforeEach
  void found(@TempDir Path folder) throws IOException {
    peer = new TokenSimulation(1, folder);
  }

  @Test
  void aReturningNodeDoesNotServeItsLeftOverListAfterTwoQuickMoves() throws IOException {
    peer.place(2, 0);
    peer.calm();
    peer.revoke(peer.machine(2));
    peer.make(peer.machine(2));
    peer.calm();
    peer.place(0, 3);
    peer.place(1, 0);
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  void aNewcomersEmptyListDoesNotPassForThePrimarysAfterASwap() throws IOException {
    peer.place(1, 2);
    peer.tell(2);
    peer.tell(1);
    peer.deliverWhatWasSent(); // Node 2's reply is now on its way.
    peer.place(2, 1);
    peer.tell(1);
    peer.deliverWhatWasSent();
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  void theFormerPrimaryMakesGoodAnEmptiedSuccessorThoughTheOwnerSignedTwice() throws IOException {
    peer.place(1, 2);
    peer.place(1, 2);
    peer.machine(1).replaceData(Map.of());
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  void aPrimaryDoesNotAnswerItsSuccessorBeforeItKnowsOfTheMove() throws IOException {
    peer.place(1, 2);
    peer.machine(1).replaceData(Map.of());
    peer.tell(1);
    peer.deliverWhatWasSent();
    peer.deliverWhatWasSent();
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  void aPrimaryThatWasInDoubtIsNotCompleteAsTheReplica() throws IOException {
    peer.place(1, 2);
    peer.place(2, 1);
    peer.calm();
    TokenMachine doubter = peer.machine(2);
    assertThat(doubter.keyrings().isInDoubt(doubter.peer())).isTrue();
    peer.place(1, 2);
    peer.tell(2);
    assertThat(doubter.keyrings().isComplete(doubter.peer())).isFalse();
  }

  @Test
  void anEarlierPrimaryMakesGoodASurvivorThatIsEmptiedAmidTwoMoves() throws IOException {
    peer.place(1, 2);
    peer.machine(1).replaceData(Map.of());
    peer.place(2, 1);
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  void aSuccessorThatIsEmptiedBeforeItsReplicaHasTheListLosesNoToken() throws IOException {
    peer.place(2, 1);
    peer.place(1, 2);
    peer.tell(1);
    peer.tell(2);
    peer.deliverWhatWasSent();
    assertThat(peer.machine(1).describe()).endsWith("has no primary's list");
    peer.machine(1).replaceData(Map.of());
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  void aFormerReplicaMakesGoodAPrimaryThatIsEmptiedAmidTwoMoves() throws IOException {
    peer.place(0, 3);
    peer.machine(0).replaceData(Map.of());
    peer.place(2, 0);
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  void aFormerReplicaMakesGoodAPrimaryWhoseDataGoesBackToBeforeItsTerm() throws IOException {
    Map<Path, byte[]> old = TokenMachine.tokenFilesIn(peer.machine(1).data);
    peer.place(1, 0);
    peer.calm();
    peer.make(peer.machine(1));
    peer.calm();
    peer.place(2, 1);
    peer.machine(1).replaceData(old);
    assertEveryTokenIsAsConfirmed();
  }

  @Test
  @KnownBug(id = "B464", cause = "only the last primary asks its former replicas")
  void aFormerReplicaMakesGoodAnEmptiedPrimaryOfTwoTermsAgo(@TempDir Path folder)
      throws IOException {
    var story = new TokenSimulation(899, folder);
    story.excusesLosses = false;
    assertThatCode(story::run).doesNotThrowAnyException();
  }

  private void assertEveryTokenIsAsConfirmed() {
    assertThatCode(peer::recover).doesNotThrowAnyException();
  }
}
