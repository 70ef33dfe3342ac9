package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.exchange.Waits;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;

/**
 * Peer b guards a secret with a negation or an aggregate, and a is an origin that wants it. Peer a
 * is on node 0, b on 2, c on 4 and d on 6.
 */
class GuardTest {
  /** Every step is a slice and a message of its own, so a release can come between any two. */
  private static final EngineLimits SMALL_STEPS = new EngineLimits(1, 1, 1, 0, 99, 1, 400);

  private static final String KEEPER =
      ".export shown. item(1, harmless). item(2, classified). shown(X) :- item(N, X), %s.";
  private static final String NEGATION = "not banned@c(N)";
  private static final String FORWARDS = ".export banned. banned(N) :- banned@d(N).";
  private static final String JOINS = ".export banned. banned(N) :- banned@d(M), N = M + 0.";
  private static final String LISTS = ".export banned. banned(2).";
  private static final String QUERY = "?- shown@b(X).";

  /** What has passed between b, c and d. */
  private final List<Message.Work> sent = new ArrayList<>();

  private Message first = new Message.Check(0, 0);
  private long releases;
  private EngineLimits limits = SMALL_STEPS;

  @Test
  void aLocalGuardHoldsWheneverTheOriginReleasesIt() {
    String guard = "not banned(N). in(2, 3). in(3, 4). banned(4). banned(N) :- in(N, M), banned(M)";
    Peers peers = start((_, work) -> work, KEEPER.formatted(guard));
    releaseAgainAndAgain(peers);
    assertThat(peers.heardBy('a')).contains("harmless").doesNotContain("classified");
  }

  @Test
  void aCallThatHasYetToLeaveIsNotTakenToBeAnswered() {
    limits = new EngineLimits(1, 10_000, 10_000, 0, 99, 1, 400);
    String moreWork = " shown(N) :- n(N), N > 50. n(0). n(N) :- n(M), M < 50, N = M + 1.";
    Peers peers = start((_, work) -> work, KEEPER.formatted(NEGATION) + moreWork, LISTS);
    releaseAgainAndAgain(peers);
    assertThat(peers.heardBy('a')).contains("harmless").doesNotContain("classified");
  }

  @ParameterizedTest
  @ValueSource(strings = {"not banned@nobody(N)", "not hidden@c(N)", NEGATION})
  void aCallThatHasFailedAnywhereIsNeverTakenToBeEmpty(String guard) {
    Peers peers =
        start((_, work) -> work, KEEPER.formatted(guard), FORWARDS + " hidden(2).", "banned(2).");
    releaseAgainAndAgain(peers);
    assertThat(peers.heardBy('a')).doesNotContain("classified");
  }

  /** An origin can keep back any batch that it relays. */
  @ParameterizedTest
  @ValueSource(strings = {NEGATION, "K = count { M : banned@c(M), M = N }, K < 1"})
  void aRemoteGuardHoldsWhicheverBatchIsKeptBack(String guard) {
    for (String between : List.of(FORWARDS, JOINS, negatesTwice())) {
      String[] rules = {KEEPER.formatted(guard), between, LISTS};
      Peers undisturbed = start((_, work) -> work, rules);
      releaseAgainAndAgain(undisturbed);
      assertThat(undisturbed.heardBy('a')).contains("harmless").doesNotContain("classified");

      for (int number : IntStream.range(0, Math.min(sent.size(), 25)).toArray()) {
        Peers peers = start((count, work) -> count == number ? nothing() : work, rules);
        releaseAgainAndAgain(peers);
        assertThat(peers.heardBy('a')).as("without batch " + number).doesNotContain("classified");
      }
    }
  }

  @Test
  void aCalleeWhoseSiteWasDroppedIsNotTakenToBeDone() {
    Peers peers = start((_, work) -> work, KEEPER.formatted(NEGATION), FORWARDS, LISTS);
    peers.hold((from, _) -> from == 6);
    peers.pass(50);
    peers.loseWhatIsHeld();
    peers.hold((from, _) -> from == 0);
    peers.restart(4);
    peers.restart(6);
    releaseAgainAndAgain(peers);
    assertThat(peers.heardBy('a')).doesNotContain("classified");
  }

  @Test
  void anHonestOriginGetsTheWholeAnswerHoweverManyMessagesItTook() {
    String chain =
        IntStream.range(2, 1202)
                .mapToObj(n -> "next(%d, %d).".formatted(n, n + 1))
                .collect(Collectors.joining(" "))
            + " .export banned. banned(N) :- next(N, M), banned@%s(M).";
    String keeper = KEEPER.formatted(NEGATION);
    Peers.Answer answer =
        new Peers("", keeper, chain.formatted("d") + " banned(1202).", chain.formatted("c"))
            .asAuditor(QUERY);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("harmless");
  }

  @Test
  void aCalleeThatNeverSaysThatItIsDoneCannotMakeTheAnswerLookComplete() {
    var peers = new Peers("", KEEPER.formatted(NEGATION), FORWARDS, LISTS);
    peers.tamper(
        message -> {
          releases += message instanceof Message.Release ? 1 : 0;
          return releases > 0 && message instanceof Message.Work work ? emptied(work) : message;
        });
    Peers.Answer answer = peers.asAuditor(QUERY);
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.missing()).isNotEmpty();
    assertThat(releases).isOne();
  }

  @Test
  void aReleaseAtTheOriginCoversNoWaitThatItsReportDidNotHave() {
    var waits = new Waits();
    List<Integer> released = new ArrayList<>();
    waits.add(0, released::add, 1);
    waits.release(0, -1);
    assertThat(released).isEmpty();
    waits.release(0, 0);
    assertThat(released).containsExactly(1);
  }

  private static String negatesTwice() {
    return """
    .export banned. part(1). part(2). allowed(N) :- part(N), not banned@d(N).
    banned(N) :- part(N), not allowed(N).
    """;
  }

  /**
   * @param network is given each batch that b, c or d sends, and its number
   */
  private Peers start(BiFunction<Integer, Message.Work, Message> network, String... rules) {
    List<String> all = new ArrayList<>(List.of(rules));
    all.addFirst("");
    var peers = new Peers(limits, all.toArray(String[]::new));
    sent.clear();
    first = nothing();
    peers.tamper(
        message -> {
          if (first.query() == 0) {
            first = message;
          } else if (message instanceof Message.Work work) {
            sent.add(work);
            return network.apply(sent.size() - 1, work);
          }
          return message;
        });
    peers.start(QUERY, false, false);
    return peers;
  }

  private void releaseAgainAndAgain(Peers peers) {
    for (int step = 0; step < 150; step++) {
      for (int node = 2; node <= 2 * (peers.count() - 1); node += 2) {
        var release =
            new Message.Release(first.query(), first.attempt(), ++releases, step % 3, 1_000_000);
        peers.node(node).receive(0, new Codec().encode(release));
      }
      peers.pass(2);
    }
  }

  private static Message nothing() {
    return new Message.Check(0, 0);
  }

  private static Message emptied(Message.Work work) {
    return new Message.Work(
        work.query(),
        work.attempt(),
        work.id(),
        work.terms(),
        work.criticalPath(),
        work.millisLeft(),
        new byte[0]);
  }
}
