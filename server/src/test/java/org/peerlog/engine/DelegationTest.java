package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.LoadNote;
import org.peerlog.engine.wire.Message;
import org.peerlog.value.Dates;
import org.peerlog.value.Row;
import org.peerlog.value.SizeLimits;
import org.peerlog.value.Value;

/** Peer a is asked at node 0, which is busy, and has its other copy on node 1. */
class DelegationTest {
  private static final String QUERY = "?- n(X).";
  private static final int ROWS = 40_000;
  private static final Engine.Footprint NOTHING = new Engine.Footprint(0, 0);

  private final Peers peers =
      new Peers(
          ".export n. n(X) :- n@b(X).",
          ".export n. n(1). n(Y) :- n(X), X < %d, Y = X + 1.".formatted(ROWS));
  private final List<Message> sent = new ArrayList<>();

  DelegationTest() {
    peers.setBusy(0, 80);
    watch(UnaryOperator.identity());
  }

  @Test
  void thePartnerCoordinatesAndTheFirstCopyOnlyPassesRowsOn() {
    Peers.Answer answer = peers.asAuditor(QUERY);

    assertWhole(answer);
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(answer.verdict().versions()).containsOnlyKeys("a", "b");
    assertThat(forwardedRows()).isEqualTo(ROWS);
    assertThat(peers.disclosedByCaller()).containsOnlyOnce("a: b n 1 " + ROWS);
  }

  @Test
  void anOwnersQueryStaysWhereItWasAsked() {
    assertWhole(peers.asOwner(QUERY));
    assertThat(offers()).isZero();
  }

  @Test
  void aQueryWhoseParametersThePartnerCouldNotDecodeStaysWhereItWasAsked() {
    String longName = "n".repeat(SizeLimits.TEXT_BYTES + 1);
    assertThat(Question.Source.of("?- X = $x.", Map.of("x", Value.of(1)))).isNotNull();
    assertThat(Question.Source.of("?- X = 1.", Map.of(longName, Value.of(1)))).isNull();
  }

  @Test
  void aBusierPartnerReturnsTheQueryAndIsNotOfferedTheNext() {
    peers.setBusy(1, 90);
    Peers.Answer answer = peers.asAuditor(QUERY);
    peers.asAuditor("?- X = 1.");

    assertWhole(answer);
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(forwardedRows()).isZero();
    assertThat(offers()).isEqualTo(1);
  }

  @Test
  void noOtherNodeCanHaveAQueryRunInThePeersName() {
    var source = new Question.Source(QUERY, Map.of());
    var request = new Message.Delegate(7, 0, "thief", source, List.of(), Dates.TODAY, 9000, 0);
    byte[] frame = new Codec().encode(request);
    LoadNote.writeBusyPercent(frame, 100);
    for (int sender : List.of(2, 3)) {
      peers.node(1).receive(sender, frame);
    }
    peers.node(2).receive(0, frame);

    assertThat(peers.node(1).footprint()).isEqualTo(NOTHING);
    assertThat(peers.node(2).footprint()).isEqualTo(NOTHING);

    peers.node(1).receive(0, frame);
    assertThat(peers.node(1).footprint().coordinators()).isEqualTo(1);
  }

  @Test
  void noOtherNodeCanAnswerOrCancelIt() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    peers.step();
    var empty =
        new Message.Results(
            answer.query,
            Message.Results.Status.COMPLETE,
            Message.Totals.NONE,
            List.of(),
            List.of());
    peers.origin().receive(3, new Codec().encode(empty));
    peers
        .node(1)
        .receive(3, new Codec().encode(new Message.Finish(answer.query, Message.DELEGATED)));

    assertWhole(peers.finish(answer));
    assertThat(forwardedRows()).isEqualTo(ROWS);
  }

  @Test
  void forwardedRowsWaitForTheirQuerysTurnAndAreFreedIfItIsCancelled() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    var status = Message.Results.Status.RUNNING;
    var none = new Message.Results(answer.query, status, Message.Totals.NONE, List.of(), List.of());
    peers.origin().receive(1, new Codec().encode(withRows(none, List.of(Row.of(Value.of(1))))));
    assertThat(answer.rows()).isEmpty();
    peers.origin().work();
    assertThat(answer.rows()).hasSize(1);

    peers.origin().receive(1, new Codec().encode(withRows(none, List.of(Row.of(Value.of(2))))));
    peers.origin().cancel(answer.query);
    peers.pass(5);
    assertThat(answer.rows()).hasSize(1);
    assertAllIsFreed();
  }

  @Test
  void rowsThatGoMissingOnTheWayAreNoticed() {
    watch(
        message ->
            hasRows(message) && forwardedRows() == 0
                ? withRows(message, List.of(Row.of(Value.of(1))))
                : message);
    assertWhole(peers.asAuditor(QUERY));
  }

  @Test
  void aMalformedRowNeverReachesTheClient() {
    watch(message -> hasRows(message) ? withRows(message, List.of(Row.EMPTY)) : message);
    assertWhole(peers.asAuditor(QUERY));
  }

  @Test
  void aPartnerThatFallsSilentInMidAnswerCostsNoRowAndNoVersion() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    while (answer.cells.isEmpty()) {
      peers.step();
    }
    assertThat(answer.isOver()).isFalse();
    peers.hold((from, to) -> from == 1 || to == 1);
    peers.write();
    peers.finish(answer);
    peers.release();

    assertThat(peers.hasProbed(0, 1)).isTrue();
    assertWhole(answer);
    assertThat(answer.verdict().versions()).isEqualTo(Map.of("a", 1L, "b", 1L));
  }

  @Test
  void aPeerThatOnlyThePartnerCannotReachIsNotMissing() {
    peers.node(1).lost(2);
    peers.node(1).lost(3);
    assertWhole(peers.asAuditor(QUERY));
    assertThat(offers()).isEqualTo(1);
  }

  @Test
  void rowsWaitAtThePartnerWhileTheLinkIsCongested() {
    peers.congest(node -> node == 0);
    Peers.Answer answer = peers.start(QUERY, false, false);
    peers.pass(500);
    assertThat(forwardedRows()).isZero();
    assertThat(peers.memory(1).heldBytes()).isGreaterThan(ROWS);

    peers.congest(_ -> false);
    assertWhole(peers.finish(answer));
    assertThat(forwardedRows()).isEqualTo(ROWS);
  }

  @Test
  void aPartnerThatRunsOutOfMemoryReturnsTheQuery() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    while (answer.cells.isEmpty()) {
      peers.step();
    }
    peers.crowd(1);
    assertWhole(peers.finish(answer));
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
  }

  @Test
  void cancellingFreesBothCopiesAndTheSites() {
    Peers.Answer answer = peers.start(QUERY, false, false);
    peers.pass(3);
    assertThat(peers.node(1).footprint().coordinators()).isEqualTo(1);
    peers.origin().cancel(answer.query);
    peers.pass(3);
    assertAllIsFreed();
  }

  private void watch(UnaryOperator<Message> edit) {
    peers.tamper(
        message -> {
          Message edited = edit.apply(message);
          sent.add(edited);
          return edited;
        });
  }

  private static boolean hasRows(Message message) {
    return message instanceof Message.Results results && !results.rows().isEmpty();
  }

  private static Message withRows(Message message, List<Row> rows) {
    var old = (Message.Results) message;
    return new Message.Results(old.query(), old.status(), old.totals(), List.of(), rows);
  }

  private long offers() {
    return sent.stream().filter(Message.Delegate.class::isInstance).count();
  }

  private int forwardedRows() {
    return sent.stream()
        .mapToInt(each -> each instanceof Message.Results results ? results.rows().size() : 0)
        .sum();
  }

  private void assertWhole(Peers.Answer answer) {
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).hasSize(ROWS);
    assertThat(answer.rows().stream().distinct().count()).isEqualTo(ROWS);
    peers.pass(5);
    assertAllIsFreed();
  }

  private void assertAllIsFreed() {
    for (int node = 0; node < 4; node++) {
      assertThat(peers.node(node).footprint()).isEqualTo(NOTHING);
      assertThat(peers.memory(node).heldBytes()).isZero();
    }
  }
}
