package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.peerlog.KnownBug;

/** Peer b has its primary on node 2, and replicas on nodes 3 and 4. Routes prefer node 4 to 3. */
class ReplicaReadsTest {
  private final CompletableFuture<Boolean> at3 = new CompletableFuture<>();
  private final CompletableFuture<Boolean> at4 = new CompletableFuture<>();
  private final Peers peers =
      new Peers("", ".export p. p(1).", "").withSecondReplicaOfB(Map.of(3, at3, 4, at4));

  @Test
  void thePrimaryAnswersWithNoWordFromAReplica() {
    assertThat(peers.finish(ask()).rows()).containsExactly("1");
  }

  @Test
  void aReplicaAnswersOnlyOnceItIsKnownToBeUpToDate() {
    peers.origin().lost(2);
    Peers.Answer answer = ask();
    assertThat(answer.rows()).isEmpty();

    at4.complete(true);
    assertThat(peers.finish(answer).rows()).containsExactly("1");
    assertThat(answer.verdict().stats().attempts()).isOne();
  }

  @Test
  void aQueryTurnsFromAReplicaThatIsBehindToTheOther() {
    at4.complete(false);
    at3.complete(true);
    peers.pass(1000);
    peers.origin().lost(2);

    Peers.Answer answer = peers.finish(ask());
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1");
  }

  @Test
  void aPeerWhoseReplicasCannotBeConfirmedIsUnreachable() {
    List.of(at3, at4).forEach(outcome -> outcome.complete(false));
    peers.hold((_, to) -> to == 2);
    peers.origin().lost(2);

    Peers.Answer answer = peers.finish(ask());
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.missing()).containsExactly("b unreachable");
    assertThat(answer.verdict().stats().attempts()).isLessThan(10);
  }

  @Test
  void aRetryIsIncompleteIfALostReplicaMayHaveGivenItAnEarlierVersion() {
    List.of(at3, at4).forEach(outcome -> outcome.complete(true));
    peers.hold((from, to) -> from == 4 || to == 2);
    peers.origin().lost(2);
    peers.origin().lost(3);
    Peers.Answer answer = ask();
    peers.origin().restored(3);
    peers.write();
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
  }

  @Test
  void aRetryAtTheLastCopyIsCompleteIfThePeerWasOnlyWrittenBeforeTheAsking() {
    List.of(at3, at4).forEach(outcome -> outcome.complete(true));
    peers.write();
    peers.pass(20);
    peers.hold((from, to) -> from == 4 || to == 2);
    peers.origin().lost(2);
    Peers.Answer answer = ask();
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
    assertThat(answer.verdict().versions()).containsEntry("b", 2L);
  }

  @Test
  void aPrimaryThatIsOnlySuspectedKeepsTheVersionForARetry() {
    List.of(at3, at4).forEach(outcome -> outcome.complete(true));
    peers.hold((_, to) -> to == 3 || to == 4);
    peers.origin().suspected(2);
    Peers.Answer answer = ask();
    peers.write();
    peers.origin().cleared(2);
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
    assertThat(answer.verdict().versions()).containsEntry("b", 1L);
  }

  @Test
  void theOtherReplicaKeepsTheVersionForARetryIfThePrimaryIsOutOfReach() {
    List.of(at3, at4).forEach(outcome -> outcome.complete(true));
    peers.hold((from, to) -> from == 4 || to == 2);
    peers.origin().lost(2);
    Peers.Answer answer = ask();
    peers.write();

    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsEntry("b", 1L);
  }

  @Test
  @KnownBug(id = "B511", cause = "The lost replica may have read the version before the held one.")
  void aWriteThatOutrunsTheHoldAtASuspectedPrimaryCostsNoAnswer() {
    List.of(at3, at4).forEach(outcome -> outcome.complete(true));
    peers.hold((_, to) -> to >= 2);
    peers.origin().suspected(2);
    Peers.Answer answer = ask();
    peers.write();
    peers.release(2);
    peers.hold((_, to) -> to == 3 || to == 4);
    peers.origin().cleared(2);
    peers.origin().lost(4);

    assertThat(peers.finish(answer).missing()).isEmpty();
  }

  @Test
  void aLocalQueryDoesNotWaitForAReplicaOnItsNodeThatItNeverReads() {
    Peers beside = withAReplicaAtTheOrigin();
    Peers.Answer answer = beside.start("?- own(X).", true, false);
    beside.pass(20);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("7");
  }

  @Test
  void aQueryThatReachesAReplicaOnItsOwnNodeTooSoonWaitsForIt() {
    Peers beside = withAReplicaAtTheOrigin();
    Peers.Answer answer = beside.start("?- p@b(X).", true, false);
    beside.pass(500);
    assertThat(answer.rows()).isEmpty();

    at4.complete(true);
    assertThat(beside.finish(answer).rows()).containsExactly("1");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
  }

  private Peers withAReplicaAtTheOrigin() {
    var beside =
        new Peers("own(7).", ".export p. p(1).").withSecondReplicaOfB(Map.of(3, at3, 0, at4));
    beside.origin().lost(2);
    return beside;
  }

  private Peers.Answer ask() {
    Peers.Answer answer = peers.start("?- p@b(X).", true, false);
    peers.pass(20);
    return answer;
  }
}
