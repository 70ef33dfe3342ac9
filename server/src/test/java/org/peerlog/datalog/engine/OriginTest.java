package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Load;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;

class OriginTest {
  private static final String HUNDRED =
      IntStream.range(0, 100).mapToObj("n(%d)."::formatted).collect(Collectors.joining(" "));

  /** A million rows from tables of almost nothing. */
  private static final String CROSS_PRODUCT = "?- n(X), n(Y), n(Z).";

  @Test
  void anAnswerThatOutgrowsItsMemoryEndsAsALimit() {
    var answer = new Peers(1 << 20, HUNDRED).asOwner(CROSS_PRODUCT);
    assertThat(answer.missing()).containsExactly("a limit");
  }

  @Test
  void aFullNodeShedsTheQueryWithTheHugeAnswerAndNotOneWithLargerTables() {
    var peers = new Peers(HUNDRED + " up(0). up(Y) :- up(X), X < 20000, Y = X + 1.");
    var runaway = peers.start(CROSS_PRODUCT, true, false);
    while (runaway.cells.size() < 200_000) {
      peers.step();
    }
    var modest = peers.start("?- up(X).", true, false);
    peers.step();
    peers.step();
    assertThat(peers.origin().footprint().coordinators()).isEqualTo(2);
    peers.crowd(0);
    assertThat(peers.finish(modest).missing()).isEmpty();
    assertThat(runaway.missing()).containsExactly("a busy");
  }

  @Test
  void anAnswerThatHasBegunStartsAgainWhenOthersTakeItsMemoryAtAnotherNode() {
    var peers = new Peers("", ".export up. up(0). up(Y) :- up(X), X < 20000, Y = X + 1.");
    var answer = peers.start("?- up@b(X).", false, false);
    answer.hasBegun = true;
    while (answer.cells.isEmpty()) {
      peers.step();
    }
    peers.crowd(2);
    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.cells).hasSize(20_001);
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mine@a(X)", "here(S), mine@S(X)", "not mine@a(2)"})
  void aQuerysRulesNeverExtendThePeers(String body) {
    var answer = new Peers("").asOwner("mine(1). here(a). ?- " + body + ".");
    assertThat(answer.missing()).containsExactly("a unknown_relation");
    assertThat(answer.rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".decl p(x: int, y: int).", "p(1, 2)."})
  void aRelationThatGoesOrChangesShapeJustAfterTheQueryWasReadIsUnknownAndNotEmpty(String rules) {
    var peers = new Peers(".decl p(x: int).");
    var answer = peers.start("?- not p(1).", true, false);
    peers.installAtOrigin(rules);
    assertThat(peers.finish(answer).missing()).containsExactly("a unknown_relation");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void anExportWithdrawnJustAfterTheQueryWasReadIsDenied() {
    var peers = new Peers(".export p. p(1).");
    var answer = peers.start("?- p(X).", false, false);
    peers.installAtOrigin("p(1).");
    assertThat(peers.finish(answer).missing()).containsExactly("a denied");
  }

  @Test
  void aNameTakenJustAfterTheQueryWasReadStaysApartFromTheQuerysOwn() {
    var peers = new Peers("p(1).");
    var answer = peers.start("q(mine). ?- q(X), p(Y).", true, false);
    peers.installAtOrigin("q(theirs). p(X) :- q(X).");
    assertThat(peers.finish(answer).rows()).containsExactly("mine theirs");
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void aNodeThatReportsForAnothersPeerIsPassedOver() {
    var peers = new Peers("", ".export p. p(1).", "");
    peers.tamper(
        firstAttempts(
            report ->
                edited(
                    report, report.criticalPath(), List.of(new Message.PeerWork(2, 99, 1, 0, 0)))));
    var answer = peers.asAuditor("?- p@b(X).");
    assertThat(answer.rows()).containsExactly("1");
    assertThat(answer.verdict().versions()).containsOnlyKeys("a", "b");
  }

  @Test
  void aMemberCannotCloseTheOriginsDoorsByClaimingHoursOfQueueing() {
    var peers = new Peers("", ".export p. p(1).");
    peers.tamper(
        firstAttempts(
            report ->
                edited(report, new CriticalPath(1, new Load(10_000_000, 0)), report.peers())));
    var stats = peers.asAuditor("?- p@b(X).").verdict().stats();
    assertThat(stats.queuedMillis()).isLessThanOrEqualTo(stats.elapsedMillis());
  }

  private static UnaryOperator<Message> firstAttempts(UnaryOperator<Message.Report> edit) {
    var first = new FirstAttempt();
    return message ->
        first.test(message) && message instanceof Message.Report report
            ? edit.apply(report)
            : message;
  }

  private static Message.Report edited(
      Message.Report report, CriticalPath criticalPath, List<Message.PeerWork> work) {
    return new Message.Report(
        report.query(),
        report.attempt(),
        report.site(),
        report.sequence(),
        criticalPath,
        report.consumed(),
        report.produced(),
        report.waiting(),
        work,
        report.failures(),
        report.messages(),
        report.bytes(),
        report.batch(),
        report.sealedBatches(),
        report.paths(),
        report.visited(),
        report.rows());
  }
}
