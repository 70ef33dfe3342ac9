package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.Value;

/**
 * At the deadline, a verdict names each peer that was called and still owes an answer, with its
 * present reason, and no other. Every query here has a minute.
 */
class BlameTest {
  private static final String ONE = ".export p. p(1).";
  private static final String CALLS_C = ".export p. p(0). p(X) :- p@c(X).";

  /** A billion steps that find nothing. */
  private static final String ENDLESS =
      IntStream.range(0, 1000).mapToObj("n(%d)."::formatted).collect(Collectors.joining())
          + " .export p. p(A) :- n(A), n(B), n(C), A + B + C < 0.";

  @Test
  void aPeerThatHasComeBackIsNotBlamedForADeadOneBehindIt() {
    var peers = new Peers("", CALLS_C + " p(X) :- p@d(X).", ONE, ONE);
    IntStream.rangeClosed(2, 5).forEach(peers.origin()::lost);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(100);
    peers.hold((_, to) -> to >= 6); // So no later attempt runs to its end.
    peers.origin().restored(2);
    peers.pass(1000);
    assertThat(atDeadline(peers, answer)).containsExactlyInAnyOrder("c unreachable", "d deadline");
  }

  @Test
  void aPeerThatIsBackButHasNotFinishedIsLateAndNotUnreachable() {
    var peers = new Peers("", ONE);
    IntStream.of(2, 3).forEach(peers.origin()::lost);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(100);
    peers.tamper(
        message -> {
          if (message instanceof Message.Work) {
            peers.hold((_, to) -> to == 2);
          }
          return message;
        });
    peers.origin().restored(2);
    peers.pass(1000);
    assertThat(atDeadline(peers, answer)).containsExactly("b deadline");
  }

  @Test
  void aPeerThatComesBackDuringALongAttemptIsNoLongerUnreachable() {
    var peers = new Peers("", ONE, ONE);
    IntStream.of(2, 3).forEach(peers.origin()::lost);
    peers.hold((_, to) -> to >= 4);
    var answer = peers.start("r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).", true, false);
    peers.pass(100);
    peers.origin().restored(3);
    peers.pass(1000);
    assertThat(atDeadline(peers, answer)).containsExactly("b deadline", "c deadline");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 2000, 5000, 10_000, 20_000})
  void aPeerThatItsCallerCannotReachIsNamedWheneverTheDeadlineFalls(int millis) {
    var peers = new Peers("", CALLS_C, ONE);
    peers.cut((one, other) -> one / 2 == 1 && other / 2 == 2);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(millis);
    assertThat(atDeadline(peers, answer)).containsExactly("c unreachable");
    assertThat(answer.verdict().missing().getFirst().detail()).contains("according to node");
  }

  @Test
  void soIsOneWhoseLinksFromItsCallerAreOnlySilent() {
    var peers = new Peers("", CALLS_C, ONE);
    peers.hold((from, to) -> from / 2 == 1 && to / 2 == 2);
    IntStream.of(2, 3).forEach(node -> IntStream.of(4, 5).forEach(peers.node(node)::suspected));
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(2000);
    assertThat(atDeadline(peers, answer)).containsExactly("c unreachable");
  }

  /** No later attempt uses both links again, so only their reporters can say that they work. */
  @Test
  void aPeerWhoseLinksFromItsCallerHaveHealedIsLateAndNotUnreachable() {
    var peers = new Peers("", CALLS_C, ONE);
    peers.cut((one, other) -> one / 2 == 1 && other / 2 == 2);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(500);

    peers.cut((_, _) -> false);
    IntStream.of(2, 3).forEach(node -> IntStream.of(4, 5).forEach(peers.node(node)::restored));
    peers.hold((_, to) -> to / 2 == 2);
    peers.pass(2000);

    assertThat(atDeadline(peers, answer)).containsExactly("c deadline");
  }

  /** One of their nodes is dead. The other is starting, and answers only the first attempt. */
  @Test
  void allTheCopiesThatAStartingNodeLacksAreKnownAfterOneAttempt() {
    var peers = new Peers("", ONE, ONE, ONE).onSharedNodes();
    peers.stopServing();
    peers.origin().lost(3);
    peers.tamper(
        message -> {
          if (message instanceof Message.Fault) {
            peers.hold((_, to) -> to == 2);
          }
          return message;
        });
    var answer = peers.start("at(b). at(c). at(d). ?- at(S), p@S(X).", true, false);
    peers.pass(100);

    assertThat(atDeadline(peers, answer))
        .containsExactlyInAnyOrder("b unreachable", "c unreachable", "d unreachable");
  }

  @Test
  void everyPeerThatAMessageWasForIsNamed() {
    var peers = new Peers("", ".export p. p(X) :- p@a(X).", ONE, ONE, ONE).onSharedNodes();
    peers.hold((_, to) -> to >= 2);
    var answer = peers.start("at(c). at(d). ?- at(S), p@S(X).", true, false);
    peers.pass(100);
    assertThat(atDeadline(peers, answer)).containsExactlyInAnyOrder("c deadline", "d deadline");
  }

  @Test
  void aDeadMemberIsNamedAndAwaitedAfterAnyNumberOfOtherFailures() {
    String strangers =
        IntStream.range(0, 3000).mapToObj("at(s%d)."::formatted).collect(Collectors.joining());
    var peers =
        new Peers("", ".export p, at. p(X) :- at(S), p@S(X). " + strangers + " at(c).", ONE);
    IntStream.of(4, 5).forEach(peers.origin()::lost);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(200);
    assertThat(answer.isOver()).isFalse();
    assertThat(atDeadline(peers, answer)).hasSize(3001).contains("c unreachable");
  }

  @Test
  void aLossOfMemoryDoesNotHideADeadPeer() {
    var peers = new Peers("", ONE, CALLS_C.replace("@c", "@d"), ONE);
    IntStream.of(2, 3).forEach(peers.origin()::lost);
    peers.hold((_, to) -> to >= 6);
    var answer = peers.start("r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).", true, false);
    answer.hasBegun = true;
    peers.pass(20);
    peers.crowd(4);
    peers.pass(20);
    assertThat(atDeadline(peers, answer)).containsExactly("c busy", "b unreachable");
  }

  @Test
  void theClientHearsOfASilentPeerWithinASecondHoweverOftenTheQueryStartsOver() {
    var peers = new Peers("", ONE);
    peers.hold((_, to) -> to >= 2);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(400);
    peers.origin().suspected(2);
    peers.pass(350);
    assertThat(answer.notices).containsExactly("b slow");
  }

  @ParameterizedTest
  @ValueSource(strings = {"at(b). at(c). at(d).", "at(d). at(c). at(b).", "at(b). at(d). at(c)."})
  void peersThatRunAwayAreNamedAndTheirNeighbourIsAnswered(String order) {
    var peers = new Peers("", ENDLESS, ONE, ENDLESS).onSharedNodes();
    var answer = peers.start(order + " r(X) :- at(S), p@S(X). ?- r(X).", true, false);
    peers.pass(300);
    assertThat(atDeadline(peers, answer)).containsExactlyInAnyOrder("b deadline", "d deadline");
    assertThat(answer.rows()).containsExactly("1");
  }

  @Test
  void thePeerThatOutgrowsTheMemoryIsNamedAndNotItsNeighbour() {
    String huge = ".export p. p(X) :- n(X), X < 0. n(0). n(Y) :- n(X), Y = X + 1.";
    var peers = new Peers(4 << 20, "", huge, ONE).onSharedNodes();
    var answer = peers.asOwner("r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).");
    assertThat(answer.missing()).containsExactly("b limit");
  }

  /** Each number is the two nodes of the only link between b and c that works. */
  @ParameterizedTest
  @ValueSource(ints = {24, 25, 34, 35})
  void theOneRouteThatWorksIsFound(int working) {
    var peers = new Peers("", CALLS_C, ONE);
    peers.cut((one, other) -> one / 2 == 1 && other / 2 == 2 && 10 * one + other != working);
    var answer = peers.asAuditor("?- p@b(X).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isLessThanOrEqualTo(4);
  }

  @Test
  void aPeerThatIsRemovedAfterItHasAnsweredKeepsItsName() {
    var peers = new Peers("", ONE, ONE);
    peers.hold((_, to) -> to == 2);
    var answer = peers.start("?- p@c(X), p@b(X).", false, false);
    peers.pass(20);
    peers.useDirectoryAt(
        node -> node == 0, old -> new Directory(2, old.nodes(), old.peers().subList(0, 2)));
    peers.release();
    assertThat(peers.finish(answer).verdict().versions()).containsOnlyKeys("a", "b", "c");
  }

  @Test
  void aPeerThatIsRemovedAndAdmittedAgainIsNotReadTwice() {
    var peers = new Peers("", ".export p. p(old).", ONE, ".export p. p(new).");
    peers.useDirectoryAt(
        _ -> true, all -> new Directory(2, all.nodes(), all.peers().subList(0, 3)));
    peers.hold((_, to) -> to / 2 == 2);
    var answer = peers.start("r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).", false, false);
    peers.pass(20);
    var returned = new Peer(3, Value.of("b"), 6, 7);
    peers.useDirectoryAt(
        _ -> true,
        all ->
            new Directory(
                3, all.nodes(), List.of(all.peers().get(0), all.peers().get(2), returned)));
    peers.loseWhatIsHeld();
    peers.release();
    peers.origin().lost(4);
    peers.origin().lost(5);

    assertThat(peers.finish(answer).missing()).containsExactly("b version_gone");
    assertThat(answer.rows()).contains("old").doesNotContain("new");
  }

  /** The origin still has b under its first number, and reaches it through c. */
  @ParameterizedTest(name = "it hears after {0} ms")
  @ValueSource(ints = {1, 400})
  void norDoesItEscapeItsPinAtAnOriginThatHasYetToHearOfThat(int lagMillis) {
    var peers =
        new Peers("", ".export p. p(old).", ".export p. p(X) :- p@b(X).", ".export p. p(new).");
    UnaryOperator<Directory> returned =
        all ->
            new Directory(
                3,
                all.nodes(),
                List.of(all.peers().get(0), all.peers().get(2), new Peer(3, Value.of("b"), 6, 7)));
    peers.useDirectoryAt(node -> node != 0, returned);
    peers.forgetNewcomerAtOrigin();
    peers.write();
    var answer = peers.start("?- p@c(X).", false, false, Map.of("b", 1L));
    peers.pass(lagMillis);
    assertThat(answer.rows()).isEmpty();
    peers.useDirectoryAt(node -> node == 0, returned);

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsOnlyKeys("a", "b", "c").containsEntry("b", 1L);
  }

  @Test
  void norIsOneThatHoldsMuchAndHasFinished() {
    String rules =
        ".export p. p(Most, N) :- n(Most), N = count { X, T : n(X), X < Most, w(W), T = concat(W,"
            + " text(X)) }."
            + " n(0). n(Y) :- n(X), X < 900, Y = X + 1. w(\"%s\").".formatted("w".repeat(8000));
    int most = 900;
    while (!new Peers(4 << 20, "", rules)
        .asOwner("?- p@b(%d, N).".formatted(most))
        .missing()
        .isEmpty()) {
      most = most * 7 / 8;
    }
    var peers = new Peers(4 << 20, "", rules, rules).onSharedNodes();
    String both = "?- p@b(%d, N), N > 0, p@c(900, M).".formatted(most * 7 / 8);
    assertThat(peers.asOwner(both).missing()).containsExactly("c limit");
  }

  @Test
  void aNeighbourThatHasOnlyComputedForLongIsNotNamedForTheMemory() {
    String numbers = "n(0). n(Y) :- n(X), X < 700, Y = X + 1. ";
    String slow = ".export p. p(N) :- N = count { X : n(X), n(Y), X + Y < 0 }. " + numbers;
    String wide =
        ".export p. p(N) :- N = count { X, T : n(X), w(W), T = concat(W, text(X)) }. %s w(\"%s\")."
            .formatted(numbers, "w".repeat(8000));
    var peers = new Peers(4 << 20, "", slow, wide).onSharedNodes();
    assertThat(peers.asOwner("?- p@b(N).").missing()).isEmpty();
    assertThat(peers.asOwner("?- p@b(N), N = 0, p@c(M).").missing()).containsExactly("c limit");
  }

  private static List<String> atDeadline(Peers peers, Peers.Answer answer) {
    peers.skip(60_000);
    return peers.finish(answer).missing();
  }
}
