package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;

/**
 * Peer c exports only to a and b, and both of those pass on what it says. Peer d, on node 6, is not
 * listed.
 */
class ProvenOriginTest {
  private static final String GO_BETWEEN = ".export p. p(harmless). p(X) :- p@c(X).";

  private final Peers peers =
      new Peers(GO_BETWEEN, GO_BETWEEN, ".export p to a, b. p(classified).", "");
  private final List<Message> sent = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "0, 2", "1, 3", "2, 2", "2, 0"})
  void aMemberThatNamesAListedOriginGetsNothing(int originNode, int goBetweenNode) {
    var route =
        new Route(originNode, originNode / 2, IntSet.of(), IntSet.of(), IntSet.of(), LongSet.of());
    var terms =
        new Terms(
            1, route, "tester", 60_000, Dates.TODAY, new Int2ObjectOpenHashMap<>(), false, false);

    callFromUnlisted(7, terms.encode(), goBetweenNode);

    assertThat(peers.heardBy('d')).doesNotContain("classified");
  }

  @Test
  void norDoesOneThatUsesTheTermsOfAQueryThatIsOver() {
    assertThat(ask().rows()).contains("classified");
    var real = (Message.Work) sent.getFirst();
    peers.pass(6000);

    callFromUnlisted(real.query(), real.terms(), 2);

    assertThat(peers.heardBy('d')).contains("harmless").doesNotContain("classified");
  }

  @Test
  void aListedOriginGetsItsAnswerThroughAGoBetweenAtOnce() {
    Peers.Answer answer = ask();

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrder("harmless", "classified");
    assertThat(answer.verdict().stats().elapsedMillis()).isLessThan(20);
    assertThat(sent).filteredOn(Message.Renew.class::isInstance).hasSize(1);
  }

  @Test
  void answersInTheOriginsNameGoOnlyToItsNodes() {
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    peers.hold((from, to) -> from == 0 && to >= 6);
    var _ = peers.start("r(X) :- p@b(X). r(X) :- p@d(X). ?- r(X).", false, false);
    peers.pass(20);
    var real = (Message.Work) sent.getFirst();

    for (int node : List.of(2, 3)) {
      callFromUnlisted(real.query(), real.terms(), node, CallHeader.Kind.FORWARD, 0);
    }

    assertThat(peers.heardBy('d')).contains("harmless").doesNotContain("classified");
  }

  private Peers.Answer ask() {
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    return peers.asAuditor("?- p@b(X).");
  }

  private void callFromUnlisted(long query, byte[] terms, int node) {
    callFromUnlisted(query, terms, node, CallHeader.Kind.CALL, 3);
  }

  /** The word that the attempt is over is kept back, so that no race decides the outcome. */
  private void callFromUnlisted(
      long query, byte[] terms, int node, CallHeader.Kind kind, int reader) {
    peers.tamper(message -> message instanceof Message.Finish ? new Message.Check(0, 0) : message);
    var forgeries = new Forgeries();
    CallHeader header =
        forgeries.header(
            kind,
            new Goal("p", new Adornment(new byte[] {0}), Evidence.NONE),
            new ReturnAddress(6, reader, 0, LongList.of(), false, false, null));
    byte[] batch = forgeries.batch(each -> each.call(header, 3, node / 2, 0, Row.EMPTY));
    var work =
        new Message.Work(
            query, Terms.attemptId(query, terms), 1, terms, CriticalPath.START, 60_000, batch);
    peers.node(node).receive(6, new Codec().encode(work));
    peers.pass(100);
  }
}
