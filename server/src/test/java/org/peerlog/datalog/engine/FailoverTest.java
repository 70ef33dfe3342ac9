package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.wire.Message;

/** Peer a asks from node 0, and so prefers b on node 2 to node 3, and c on node 4 to node 5. */
class FailoverTest {
  private final Peers peers = new Peers("", ".export p. p(X) :- p@c(X).", ".export p. p(1).");

  @Test
  void aQueryThatWaitsForASuspectTurnsToTheOtherCopyThoughNoLinkIsLost() {
    var answer = askWhileHolding(4);
    peers.origin().suspected(4);
    peers.pass(20);
    assertComplete(answer, 2);
  }

  @Test
  void aNewQueryAvoidsASuspect() {
    peers.origin().suspected(4);
    assertComplete(askWhileHolding(4), 1);
  }

  @Test
  void aQueryThatOwesASuspectNothingGoesOn() {
    var answer = askWhileHolding(4);
    peers.origin().suspected(5);
    peers.pass(20);
    peers.release();
    assertComplete(peers.finish(answer), 1);
  }

  @Test
  void anAttemptThatHasRunForLongOutlastsAHiccup() {
    var answer = askWhileHolding(4);
    peers.pass(4000);
    peers.origin().suspected(4);
    peers.pass(500);
    assertThat(answer.isOver()).isFalse();
    peers.pass(1000);
    assertComplete(answer, 2);
  }

  @Test
  void aSuspectIsStillUsedIfThereIsNoOtherCopy() {
    peers.origin().lost(5);
    peers.origin().suspected(4);
    assertComplete(peers.asAuditor("?- p@b(X)."), 1);
  }

  @Test
  void twoCopiesThatStaySilentAreNamedAtTheDeadlineAndNobodyElse() {
    var answer = askWhileHolding(4, 5);
    peers.origin().suspected(4);
    peers.origin().suspected(5);
    assertThat(peers.finish(answer).missing()).containsExactly("c unreachable");
  }

  @Test
  void twoCopiesThatAnswerAfterAllAreNotNamed() {
    var answer = askWhileHolding(4, 5);
    peers.origin().suspected(4);
    peers.origin().suspected(5);
    peers.pass(2000);
    peers.release();
    peers.origin().cleared(5);
    assertThat(peers.finish(answer).missing()).isEmpty();
  }

  @Test
  void aStalledPathBetweenTwoOthersIsGoneRound() {
    peers.hold((from, to) -> from == 2 && to == 4);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(20);
    peers.node(2).suspected(4);
    peers.pass(20);
    assertComplete(answer, 2);
  }

  @Test
  void theOriginLooksForItselfAtANodeThatAnotherHasLost() {
    var answer = askWhileHolding(4);
    peers.node(2).lost(4);
    assertComplete(peers.finish(answer), 2);
    assertThat(peers.hasProbed(0, 4)).isTrue();
  }

  @Test
  void aPeerThatHasComeBackIsNotNamedBesideOneThatHasNot() {
    var three = new Peers("", ".export p. p(1).", ".export p. p(2).", ".export p. p(3).");
    IntStream.rangeClosed(2, 5).forEach(three.origin()::lost);
    var answer = three.start("at(b). at(c). at(d). ?- at(S), p@S(X).", true, false);
    three.pass(100);
    three.hold((_, to) -> to >= 6); // So no later attempt runs to its end.
    three.origin().restored(2);
    assertThat(three.finish(answer).missing()).containsExactly("c unreachable", "d deadline");
  }

  @Test
  void manyCopiesThatDoNotServeAreFoundWithNoPauseBetweenThem() {
    String rules = ".export p. p(1).";
    var five = new Peers("", rules, rules, rules, rules, rules);
    five.stopServing();
    var answer = five.start("at(b). at(c). at(d). at(e). at(f). ?- at(S), p@S(X).", true, false);
    five.pass(200);
    five.hold((_, _) -> true); // So it must have found them all by now.
    assertThat(five.finish(answer).missing())
        .hasSize(5)
        .allMatch(each -> each.endsWith("unreachable"));
  }

  @Test
  void pinnedVersionsAreNotSentToANodeThatIsKnownToHaveThem() {
    var loop =
        new Peers("", ".export p. p(X) :- p@c(X). p(1).", ".export p. p(X) :- p@b(X), X > 0.");
    loop.hold((_, to) -> to == 4);
    var answer = loop.start("?- p@b(X).", false, false);
    loop.pass(20);
    List<Boolean> carriedTerms = new ArrayList<>();
    loop.tamper(
        message -> {
          if (message instanceof Message.Work work) {
            carriedTerms.add(work.terms().length > 0);
          }
          return message;
        });
    loop.origin().suspected(4);
    assertComplete(loop.finish(answer), 2);
    assertThat(carriedTerms).as("once to b, and once to c").startsWith(true, true, false);
    assertThat(carriedTerms.stream().skip(2)).containsOnly(false);
  }

  @Test
  void endlessFalseAlarmsCauseFewAttempts() {
    var answer = askWhileHolding(4, 5);
    for (int alarm = 0; alarm < 100; alarm++) {
      peers.origin().suspected(4 + alarm % 2);
      peers.pass(300);
      peers.origin().cleared(4 + alarm % 2);
    }
    peers.release();
    assertComplete(peers.finish(answer), 3);
  }

  @Test
  void aNodeThatIsKnownOnlyByItsFaultIsToldThatTheAttemptIsOver() {
    peers.hold((_, to) -> to == 0);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(20);
    peers.hold((_, _) -> false);
    peers.crowd(4);
    assertThat(peers.finish(answer).missing()).containsExactly("c busy");
    assertThat(peers.node(4).footprint().sites()).isZero();
  }

  @Test
  void aSealedBatchThatCannotBeOpenedEndsTheAttemptAndFetchesANewKey() {
    String one = ".export p. p(1).";
    var fan = new Peers("", one, one, one).withSeals();
    var first = new FirstAttempt();
    fan.tamper(
        message -> {
          if (first.test(message) && message instanceof Message.Bundle bundle) {
            bundle.sealedBatches().getFirst().sealed()[0]++;
          }
          return message;
        });
    assertComplete(fan.asOwner("at(b). at(c). at(d). q(X) :- at(S), p@S(X). ?- q(X)."), 2);
    assertThat(fan.hasProbed(2, 0)).isTrue();
  }

  /** As when a node has restarted, and has not yet given a new key to the many that call it. */
  @Test
  void aQueryCompletesThoughNoSealedBatchCanEverBeOpened() {
    String one = ".export p. p(1).";
    var fan = new Peers("", one, one, one).withSeals();
    fan.tamper(
        message -> {
          if (message instanceof Message.Bundle bundle) {
            bundle.sealedBatches().forEach(batch -> batch.sealed()[0]++);
          }
          return message;
        });
    assertComplete(fan.asOwner("at(b). at(c). at(d). q(X) :- at(S), p@S(X). ?- q(X)."), 2);
  }

  @Test
  void aNodeWhoseDirectoryLacksTheOriginIsPassedOverAtOnce() {
    peers.forgetOriginAt(node -> node == 4);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(20);
    assertComplete(answer, 2);
  }

  @Test
  void aPeerWhoseDirectoriesBothLackTheOriginIsNamedWithTheCause() {
    peers.forgetOriginAt(node -> node >= 4);
    var answer = peers.asAuditor("?- p@b(X).");
    assertThat(answer.missing()).containsExactly("c unreachable");
    assertThat(answer.verdict().missing().getFirst().detail()).contains("does not list a");
  }

  @Test
  void aQueryCompletesOnceTheNewDirectoryArrives() {
    peers.forgetOriginAt(node -> node >= 4);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(100);
    peers.forgetOriginAt(_ -> false);
    peers.pass(500);
    assertComplete(answer, 4);
  }

  @Test
  void theClientHearsAtOnceOfAPeerThatIsDownAndAgainWhenItIsBack() {
    peers.origin().lost(4);
    peers.origin().lost(5);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(20);
    assertThat(answer.notices).containsExactly("c unreachable");
    peers.pass(3000);
    peers.origin().restored(5);
    assertThat(peers.finish(answer).notices).containsExactly("c unreachable", "");
  }

  @Test
  void theClientHearsWithinASecondOfAPeerThatIsSlow() {
    var answer = askWhileHolding(4);
    peers.pass(500);
    assertThat(answer.notices).isEmpty();
    peers.pass(480);
    assertThat(answer.notices).containsExactly("c slow");
    peers.pass(3000);
    peers.release();
    assertThat(peers.finish(answer).notices).containsExactly("c slow", "");
  }

  @Test
  void anEngineWhoseQueriesAreOverHasNothingToWakeFor() {
    assertComplete(peers.asAuditor("?- p@b(X)."), 1);
    assertThat(IntStream.range(0, 6).mapToLong(node -> peers.node(node).wakesAt()))
        .containsOnly(Long.MAX_VALUE);
  }

  private Peers.Answer askWhileHolding(Integer... nodes) {
    peers.hold((_, to) -> List.of(nodes).contains(to));
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(20);
    return answer;
  }

  private static void assertComplete(Peers.Answer answer, int attempts) {
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1");
    assertThat(answer.verdict().stats().attempts()).isEqualTo(attempts);
  }
}
