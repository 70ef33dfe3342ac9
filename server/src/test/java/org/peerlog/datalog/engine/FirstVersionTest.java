package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.peer.replication.ReplicationLimits;

/**
 * A query reads a peer as it was when the query first reached it. Here b is on nodes 2 and 3, and
 * its report does not reach the origin. Then c's first node is lost, so the query starts over.
 */
class FirstVersionTest {
  private static final String ONE = ".export p. p(1).";
  private static final String BOTH = "r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).";

  private Peers peers = new Peers("", ONE, ONE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyKeepsItsFirstVersionForALaterAttempt(boolean hasLostItsLink) {
    Peers.Answer answer = askUnheard();
    if (hasLostItsLink) {
      peers.node(2).lost(0);
    }
    peers.write();
    peers.origin().lost(4);
    peers.release();

    assertThat(peers.finish(answer).verdict().versions()).containsEntry("b", 1L);
    assertThat(answer.verdict().isComplete()).isTrue();
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void aKeptVersionIsNotReadFromAnotherHistory() {
    Peers.Answer answer = askUnheard();
    peers.restore('b', ".export p. p(2).");
    peers.origin().lost(4);
    peers.release();

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
  }

  @Test
  void aCopyThatTheLastAttemptDoesNotUseIsToldWhenTheQueryIsOver() {
    Peers.Answer answer = askUnheard();
    peers.origin().suspected(2);
    peers.finish(answer);

    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void versionsGoIfTheWordThatTheQueryIsOverWasLostUnnoticed() {
    Peers.Answer answer = askUnheard();
    peers.hold((from, to) -> from == 0 || to == 0);
    peers.node(2).lost(0);
    peers.origin().cancel(answer.query);
    peers.pass(100);
    peers.hold((_, _) -> false); // What was held is never released.
    assertThat(peers.memory(2).heldBytes()).isPositive();

    peers.pass(11_000);
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void versionsArePaidForUntilTheDeadlineIfTheOriginSaysNoMore() {
    askUnheard();
    peers.hold((from, to) -> from == 0 || to == 0);
    peers.node(2).lost(0);
    peers.pass(59_000);
    assertThat(peers.memory(2).heldBytes()).isPositive();

    peers.pass(4000);
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionsGoWhenTheLinkIsBackIfTheQueryEndedDuringACut(boolean hadStartedOver) {
    Peers.Answer answer = askUnheard();
    if (hadStartedOver) {
      peers.origin().suspected(2);
      peers.hold((from, to) -> from == 2 || to == 3);
      peers.pass(3000);
    }
    peers.hold((from, to) -> from == 0 || to == 0);
    peers.node(2).lost(0);
    peers.origin().cancel(answer.query);
    peers.pass(100);
    peers.loseWhatIsHeld();
    assertThat(peers.memory(2).heldBytes()).isPositive();

    peers.node(2).restored(0);
    peers.pass(100);
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void aCopyStillKeepsItsVersionWhenTheLinkIsBackIfTheQueryGoesOn() {
    Peers.Answer answer = askUnheard();
    peers.node(2).lost(0);
    peers.write();
    peers.origin().lost(4);
    peers.loseWhatIsHeld();
    peers.node(2).restored(0);

    assertThat(peers.finish(answer).verdict().versions()).containsEntry("b", 1L);
    assertThat(answer.verdict().isComplete()).isTrue();
  }

  @Test
  void nothingIsKeptOnceTheLinkIsBackIfTheClientHungUpMeanwhile() {
    Peers.Answer answer = askUnheard();
    peers.hold((from, to) -> from == 0 || to == 0);
    peers.origin().cancel(answer.query);
    peers.node(2).lost(0);
    peers.origin().lost(2);
    peers.pass(5);

    peers.hold((_, _) -> false); // What was held is never released, as it was lost with the link.
    peers.node(2).restored(0);
    peers.origin().restored(2);
    peers.pass(30_000);

    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void aMemberCannotPlantAnOldVersionUnderTheQuerysId() {
    List<Message.Work> sent = new ArrayList<>();
    peers.tamper(
        message -> {
          if (message instanceof Message.Work work) {
            sent.add(work);
          }
          return message;
        });
    peers.write();
    peers.hold((_, to) -> to == 2);
    Peers.Answer answer = peers.start("?- p@b(X).", true, false);
    peers.pass(5);

    Message.Work honest = sent.getFirst();
    Terms terms = Terms.decode(honest.terms());
    terms.pins().put(1, new Pin.Served(1));
    long attempt = Terms.attemptId(honest.query(), terms.encode());
    var early =
        new Message.Work(
            honest.query(), attempt, 7, terms.encode(), CriticalPath.START, 60_000, honest.batch());
    peers.node(2).receive(0, new Codec().encode(early));
    peers.pass(5);
    peers.release();

    assertThat(peers.finish(answer).verdict().versions()).containsEntry("b", 2L);
  }

  /** The origin takes no version of a stranger on trust, so it must learn who gave it. */
  @Test
  void aNewcomersOtherCopyTakesOverAtItsVersionOnceTheOriginKnowsIt() {
    var chain = new Peers("", ".export p. p(X) :- p@d(X).", ONE, ONE);
    chain.forgetNewcomerAtOrigin();
    chain.hold((_, to) -> to == 4);
    Peers.Answer answer = chain.start(BOTH, true, false);
    chain.pass(10);
    chain.write();
    chain.origin().lost(6);
    chain.pass(300);
    assertThat(answer.isOver()).isFalse();

    chain.tellOriginOfNewcomer();
    chain.release();

    assertThat(chain.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("d", 1L);
  }

  @Test
  void theOtherCopyTakesOverAtTheVersionThatTheFirstHadRead() {
    Peers.Answer answer = askUnheard();
    peers.write();
    peers.origin().lost(2);

    assertThat(peers.finish(answer).verdict().versions()).containsEntry("b", 1L);
  }

  @Test
  void aQueryThatIsOverIsNoLongerAmongACopysReaders() {
    Peers.Answer answer = askUnheard();
    assertThat(peers.readers(2).list(1)).extracting(OpenQuery::id).containsExactly(answer.query);
    peers.origin().suspected(2);
    peers.release();
    peers.finish(answer);
    peers.pass(100);

    for (int node = 0; node < 6; node++) {
      assertThat(peers.readers(node).list(1)).isEmpty();
    }
  }

  @Test
  void aVersionOutlivesACopyThatIsKilledBeforeTheNextWrite() {
    Peers.Answer answer = askUnheard();
    peers.loseWhatIsHeld();
    peers.restart(2);
    peers.deliver();
    peers.write();

    assertThat(peers.finish(answer).verdict().versions()).containsEntry("b", 1L);
    assertThat(answer.verdict().isComplete()).isTrue();
  }

  @Test
  void theSurvivorHoldsItsVersionForARetryThatReachesThePeerAfterLaterWrites() {
    Peers.Answer answer = peers.start("?- p@c(X), p@b(X).", true, false);
    peers.hold((from, to) -> from == 2 && to == 0);
    peers.pass(20);
    peers.loseWhatIsHeld();
    peers.hold((_, to) -> to / 2 == 2); // The retry gets no further than c.
    peers.restart(2);
    peers.pass(20);
    peers.write();
    peers.write();
    peers.release();

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("b", 1L);
    peers.pass(100);
    assertThat(peers.memory(3).heldBytes()).isZero();
  }

  @Test
  void theCopyThatStaysHoldsItsVersionWhenTheOtherIsMoved() {
    peers = new Peers("", ONE, ONE, ONE);
    peers.hold((from, to) -> from == 2 && to == 0);
    Peers.Answer answer = peers.start("?- p@c(X), p@b(X).", true, false);
    peers.pass(20);
    peers.loseWhatIsHeld();
    peers.hold((_, to) -> to / 2 == 2); // The retry gets no further than c.
    peers.useDirectoryAt(_ -> true, old -> withPrimaryOfB(old, 7));
    peers.restartUnnoticed(2);
    peers.origin().lost(4);
    peers.pass(20);
    peers.write();
    peers.origin().suspected(7);
    peers.release();

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("b", 1L);
  }

  @ParameterizedTest(name = "the copy that left had read the query: {0}")
  @ValueSource(booleans = {false, true})
  void aMoveAndAWriteBeforeTheOriginHearsOfEitherCostNoAnswer(boolean hadRead) {
    Peers.Answer answer = askThenMoveAndWrite(hadRead);
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("b", hadRead ? 1L : 2L);
  }

  @Test
  void aRetryAfterAMoveIsIncompleteIfTheFormerNodeHasRestarted() {
    Peers.Answer answer = askThenMoveAndWrite(true);
    peers.restartUnnoticed(2);
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
  }

  @Test
  void aRetryAfterAMoveIsIncompleteIfTheFormerNodeHasBeenFull() {
    Peers.Answer answer = askThenMoveAndWrite(true);
    peers.node(2).lost(0);
    peers.takeAllMemory(2);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
  }

  @Test
  void aRetryAfterAMoveIsIncompleteIfTheFormerNodeIsSilent() {
    Peers.Answer answer = askThenMoveAndWrite(true);
    peers.hold((_, to) -> to == 2);
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
    assertThat(answer.verdict().versions()).doesNotContainKey("b");
  }

  @Test
  void aDeadlineThatPassesWhileTheFormerNodeIsSilentNamesTheMovedPeer() {
    Peers.Answer answer = askThenMoveAndWrite(true);
    peers.hold((_, to) -> to == 2);
    peers.skip(59_000);
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).contains("b version_gone");
  }

  private Peers.Answer askThenMoveAndWrite(boolean hadRead) {
    peers = new Peers(1 << 20, "", ONE, ONE, ONE);
    peers.pass(50); // The nodes are older than the query.
    peers.hold((from, to) -> hadRead ? from == 2 : to == 2);
    Peers.Answer answer = peers.start(BOTH, true, false);
    peers.pass(20);
    peers.loseWhatIsHeld();
    peers.useDirectoryAt(_ -> true, old -> withPrimaryOfB(old, 7));
    peers.origin().suspected(7); // So the retry reads the copy that stayed.
    peers.replaceCopy(2);
    peers.write();
    return answer;
  }

  @Test
  void aCopyThatComesBackAfterBothWereDownHoldsTheFirstVersionThatItServes() {
    peers.hold((_, to) -> to / 2 == 1);
    Peers.Answer answer = peers.start("?- p@b(X).", true, false);
    peers.pass(5);
    peers.origin().lost(2);
    peers.pass(5);
    peers.origin().lost(3);
    peers.pass(500);
    peers.loseWhatIsHeld();

    peers.stopServing();
    peers.restartUnnoticed(2);
    peers.restartUnnoticed(3);
    peers.origin().restored(2);
    peers.origin().restored(3);
    peers.deliver();
    peers.resumeServing();
    peers.write();

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("b", 1L);
    peers.pass(100);
    assertThat(peers.readers(2).list(2)).isEmpty();
    assertThat(peers.readers(3).list(2)).isEmpty();
  }

  @Test
  void aNodeThatWasStartingWhenItWasCalledHoldsTheFirstVersionsThatItServes() {
    peers.hold((_, to) -> to / 2 == 1);
    Peers.Answer answer = peers.start("?- p@b(X).", true, false);
    peers.pass(50);
    peers.stopServing();
    peers.restartUnnoticed(2);
    peers.release();
    peers.pass(20);
    peers.resumeServing();
    peers.write();

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("b", 1L);
  }

  private static Directory withPrimaryOfB(Directory old, int node) {
    List<Peer> placed = new ArrayList<>(old.peers());
    placed.set(1, new Peer(1, placed.get(1).name(), node, 3));
    return new Directory(2, old.nodes(), placed);
  }

  /** No process can tell this run from one in which the query never reached the first copy. */
  @ParameterizedTest(name = "the retry goes to the restarted copy: {0}")
  @ValueSource(booleans = {false, true})
  void aRetryAfterAnUnnoticedRestartAndAWriteIsIncompleteAndNamesThePeer(boolean isAtSameCopy) {
    Peers.Answer answer = askUnheard();
    peers.loseWhatIsHeld();
    peers.restartUnnoticed(2);
    peers.write();
    peers.origin().lost(isAtSameCopy ? 4 : 2);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
    assertThat(answer.verdict().versions()).doesNotContainKey("b");
  }

  @Test
  void aRetryAfterAnUnnoticedRestartIsCompleteIfThePeerWasNotWritten() {
    Peers.Answer answer = askUnheard();
    peers.loseWhatIsHeld();
    peers.restartUnnoticed(2);
    peers.restartUnnoticed(3);
    peers.origin().lost(2);

    assertThat(peers.finish(answer).missing()).isEmpty();
  }

  @Test
  void aRestartOfACopyThatNoAttemptUsedCostsNoAnswer() {
    peers.hold((_, to) -> to == 2);
    Peers.Answer answer = peers.start(BOTH, true, false);
    peers.pass(5);
    peers.loseWhatIsHeld();
    peers.restartUnnoticed(3);
    peers.write();
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("b", 2L);
  }

  @Test
  void aRestartBeforeTheAskingCostsNoAnswer() {
    peers.restartUnnoticed(2);
    peers.pass(50);
    peers.hold((_, to) -> to == 2);
    Peers.Answer answer = peers.start(BOTH, true, false);
    peers.pass(5);
    peers.loseWhatIsHeld();
    peers.write();
    peers.origin().lost(2);

    assertThat(peers.finish(answer).missing()).isEmpty();
  }

  @ParameterizedTest(name = "the retry goes to the full node: {0}")
  @ValueSource(booleans = {false, true})
  void aRetryAfterAFullNodeHasForgottenTheVersionIsIncomplete(boolean isAtSameCopy) {
    peers = new Peers(1 << 20, "", ONE, ONE);
    Peers.Answer answer = askUnheard();
    peers.node(2).lost(0);
    peers.takeAllMemory(2);
    peers.loseWhatIsHeld();
    peers.write();
    peers.origin().lost(isAtSameCopy ? 4 : 2);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
  }

  @Test
  void aRetryThatWasBeyondItsOriginsShareOfReadersIsIncomplete() {
    for (int query = 0; query < ReplicationLimits.MOST_READERS; query++) {
      peers.readers(2).add(new QueryReader(new OpenQuery(query, 0, 0)));
    }
    Peers.Answer answer = askUnheard();
    peers.write();
    peers.loseWhatIsHeld();
    peers.origin().lost(2);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
  }

  @ParameterizedTest(name = "node 4 names node {0} as their origin")
  @ValueSource(ints = {4, 0})
  void aMembersLeftoverQueriesDoNotKeepAVersionFromTheOtherCopy(int origin) {
    for (int query = 0; query < ReplicationLimits.MOST_READERS; query++) {
      // As an attempt does that ends with a day left to retry in.
      peers.readers(2).add(new QueryReader(new OpenQuery(query, origin, 4)));
    }
    Peers.Answer answer = askUnheard();
    peers.write();
    peers.loseWhatIsHeld();
    peers.origin().lost(2);

    assertThat(peers.finish(answer).verdict().versions()).containsEntry("b", 1L);
  }

  private Peers.Answer askUnheard() {
    peers.hold((from, to) -> from == 2 && to == 0);
    Peers.Answer answer = peers.start(BOTH, true, false);
    peers.pass(5);
    return answer;
  }
}
