package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.wire.EndedQueries;
import org.peerlog.datalog.engine.wire.Message;

/** What the end of an audit costs in a large consortium, and how long its suppliers keep it. */
class EndedQueriesTest {
  private static final int SUPPLIERS = 20;
  private static final String AUDIT = "?- source(top, P, M), status@M(P, S).";
  private static final String RULES =
      """
      .export source, status.
      .mode status(+, ?).
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      status(_P, ok).
      component(other, none, a).
      """;

  private final Peers peers = new Peers(rules());
  private final List<Message> sent = new ArrayList<>();

  private static String[] rules() {
    var all = new ArrayList<>(List.of(RULES));
    for (int peer = 1; peer <= SUPPLIERS; peer++) {
      all.set(0, all.getFirst() + "component(top, bolt, %c).\n".formatted('a' + peer));
      all.add(RULES);
    }
    return all.toArray(String[]::new);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 11, 25, 30})
  void anAuditWithTheUsualDeadlineEndsWithNoFrame(int seconds) {
    audit(seconds, 1);
    assertThat(keepers()).isEqualTo(SUPPLIERS);

    idle(seconds + 3);
    assertThat(keepers()).isZero();
    idle(60);
    assertThat(sent).isEmpty();
  }

  @Test
  void aLateVisitStillTakesTheEndAlong() {
    audit(30, 1);
    long one = heldAfter(5);
    idle(15);
    audit(30, 1);

    assertThat(heldAfter(5)).isEqualTo(one);
  }

  @ParameterizedTest
  @CsvSource({"31, 1, 20", "3600, 1, 20", "30, 4, 20", "30, 1, 19"})
  void otherEndsAreToldOnceBeforeAnyNodeAsks(int seconds, int atOnce, int wireVersion) {
    var _ = peers.speaking(wireVersion);
    audit(seconds, atOnce);

    idle(11);
    assertThat(keepers()).isZero();
    idle(60);
    assertThat(sent).hasSize(SUPPLIERS).allMatch(EndedQueries.class::isInstance);
  }

  @Test
  void aLongDeadlineIsNotLeftToLapseBesideAShortOne() {
    peers.deadline = Duration.ofHours(1);
    var _ = peers.start(AUDIT, false, false);
    audit(30, 1);

    idle(11);
    assertThat(keepers()).isZero();
  }

  private void audit(int seconds, int atOnce) {
    peers.deadline = Duration.ofSeconds(seconds);
    peers.hold((_, to) -> to == 0); // So that none ends before the others' visits have left.
    List<Peers.Answer> answers =
        IntStream.range(0, atOnce).mapToObj(_ -> peers.start(AUDIT, false, false)).toList();
    peers.pass(50);
    peers.release();
    answers.forEach(answer -> assertThat(peers.finish(answer).rows()).hasSize(SUPPLIERS));
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
  }

  private long keepers() {
    return IntStream.range(2, 2 * peers.count())
        .filter(node -> peers.memory(node).heldBytes() > 0)
        .count();
  }

  private long heldAfter(int seconds) {
    idle(seconds);
    return peers.memory(2).heldBytes();
  }

  private void idle(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      peers.skip(99);
      peers.step();
    }
  }
}
