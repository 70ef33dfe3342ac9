package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.path.Call;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.datalog.engine.path.MappingForgeries;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * How many steps of the network a query waits on a loop of 24 peers, with the usual settings. Only
 * queries teach, and each step delivers every frame that is on its way.
 */
class LoopHopsTest {
  private static final int LOOP = 24;
  private static final String RULES =
      """
      .export plain, moded, carried, sealed, helped, grade.
      .mode moded(+, ?, ?). .mode sealed(+, ?). .mode grade(+, ?). .mode latest(+, ?).
      grade(_X, fine). purpose(civil). renamed(old, older).
      plain(I, X, V) :- needs(I, X, V).
      plain(I, X, W) :- needs(I, J, V), plain@V(J, X, W).
      moded(I, X, V) :- needs(I, X, V).
      moded(I, X, W) :- needs(I, J, V), moded@V(J, X, W).
      carried(I, For, X, V) :- needs(I, X, V), purpose(For).
      carried(I, For, X, W) :- needs(I, J, V), carried@V(J, For, X, W).
      sealed(I, I).
      sealed(I, X) :- needs(I, J, V), sealed@V(J, X).
      latest(J, J) :- not renamed(J, _).
      latest(J, L) :- renamed(J, K), latest(K, L).
      helped(I, X, V) :- needs(I, X, V).
      helped(I, X, W) :- needs(I, J, V), latest(J, L), helped@V(L, X, W).
      """;
  private static final String BROKER = ".export brokered. brokered(X) :- moded@b(0, X, W), W != a.";
  private static final String AUDIT = "?- moded@b(0, X, V), grade@V(X, G).";

  private static final Goal R =
      new Goal("r", new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);

  private Peers peers = loop(EngineLimits.usual(0));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?- plain@b(0, X, _).                 | 14
          ?- moded@b(0, X, _).                 | 14
          ?- carried@b(0, civil, X, _).        | 14
          ?- sealed@b(0, X).                   | 14
          ?- moded@b(0, X, V), grade@V(X, G).  | 14
          ?- helped@b(0, X, _).                | 14
          ?- helped@b(0, X, V), grade@V(X, G). | 14
          ?- brokered@z(X).                    | 18
          """)
  void oneSlowQueryTeachesALoop(String query, int mostSteps) {
    assertThat(steps(query, LOOP)).isGreaterThan(LOOP);
    peers.pass(2000);
    assertThat(steps(query, LOOP)).isLessThanOrEqualTo(mostSteps);

    change(LOOP / 2, RULES + "needs(none, none, a).");
    int left = query.contains("sealed") ? LOOP / 2 + 1 : LOOP / 2;
    assertThat(steps(query, left)).isLessThanOrEqualTo(mostSteps);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30_000, 300_000})
  void aChangedLinkIsMappedAgainByTheFirstQueryThatMeetsIt(int millisLater) {
    steps(AUDIT, LOOP);
    peers.pass(2000);
    int learnt = steps(AUDIT, LOOP);
    peers.skip(millisLater);
    for (int at = 5; at < LOOP - 1; at += 8) {
      change(at - 1, rules(at - 1, at - 1, 100 + at));
      change(at, rules(at, 100 + at, at + 1));
    }

    assertThat(steps(AUDIT, LOOP)).isGreaterThan(learnt);
    peers.pass(2000);
    assertThat(steps(AUDIT, LOOP)).isEqualTo(learnt);
  }

  /** The news has gone round by then, and the links are waiting to see whether more comes. */
  @Test
  void nodesThatStopKeepWhatTheyHaveJustLearnt() {
    assertThat(steps(AUDIT, LOOP)).isGreaterThan(LOOP);
    peers.pass(450);
    assertThat(peers.hints(2).links()).isEmpty();

    IntStream.range(0, 2 * peers.count()).mapToObj(peers::node).forEach(Engine::stop);
    peers.withPaths(PathSettings.of(1 << 20, PathSettings.USUAL_DEEP));
    assertThat(steps(AUDIT, LOOP)).isLessThanOrEqualTo(14);
  }

  @Test
  void aLoopIsLearntWhileOneOfItsNodesIsNeverIdle() {
    peers = loop(new EngineLimits(128, 65_536, 1 << 20, 8 << 10, 0, 32_768, 400));
    change(
        5,
        rules(5, 5, 6)
            + ".export endless. n(0). n(M) :- n(N), M = N + 1. endless(N) :- n(N), N < 0.");
    assertThat(steps(AUDIT, LOOP)).isGreaterThan(LOOP);
    Peers.Answer endless = peers.start("?- endless@g(N).", false, false);
    peers.pass(2000);

    assertThat(endless.isOver()).isFalse();
    assertThat(peers.hints(2).links()).singleElement().matches(Link::isWhole);
  }

  @ParameterizedTest
  @CsvSource({"40, 1, 500", "0, 0, 0"})
  void fewLinksOfADenseGraphAreChecked(int roundTripMillis, long fewest, long most) {
    String rules =
        """
        .export r. .mode r(+, ?). step(1). step(37). step(201). r(I, I).
        r(I, X) :- step(D), J = I + D, J < 4000, r@%s(J, X).
        """;
    var dense =
        new Peers("", rules.formatted("c"), rules.formatted("b"))
            .withPaths(PathSettings.of(64 << 20, PathSettings.USUAL_DEEP));
    long checks = 0;
    for (int i = 0; i < 3; i++) {
      checks = -dense.hints(2).count(Hints.Event.CHECKS);
      Peers.Answer answer = dense.start("?- r@b(0, X).", false, false);
      dense.step();
      dense.skip(roundTripMillis);
      assertThat(dense.finish(answer).rows()).hasSize(4000);
      checks += dense.hints(2).count(Hints.Event.CHECKS);
      dense
          .node(2)
          .receive(
              0,
              new Codec()
                  .encode(MappingForgeries.mappingOf(0, new Call(1, R, Row.of(Value.of(0))))));
      dense.pass(5000);
    }
    assertThat(checks).as("of b's 2,000 links").isBetween(fewest, most);
  }

  private static Peers loop(EngineLimits limits) {
    String[] rules =
        Stream.of(
                Stream.of(""),
                IntStream.range(0, LOOP).mapToObj(at -> rules(at, at, at + 1)),
                Stream.of(BROKER))
            .flatMap(each -> each)
            .toArray(String[]::new);
    return new Peers(limits, rules)
        .withSeals()
        .withPaths(PathSettings.of(1 << 20, PathSettings.USUAL_DEEP));
  }

  private void change(int at, String rules) {
    peers.write();
    peers.changeStory((char) ('b' + at), rules);
  }

  private int steps(String query, int rows) {
    Peers.Answer answer = peers.start(query, false, false);
    int steps = 0;
    for (; !answer.isOver(); steps++) {
      peers.step();
    }
    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.rows()).hasSize(rows);
    return steps;
  }

  private static String rules(int at, int item, int input) {
    return RULES
        + "needs(%d, %d, %c).".formatted(item, input == LOOP ? 0 : input, 'b' + (at + 1) % LOOP);
  }
}
