package org.peerlog.datalog.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.MalformedException;

/** Well-formed frames that no honest node would send. Peer a is on node 0, b on 2, and c on 4. */
class HostileMemberTest {
  private static final int MIB = 1 << 20;
  private static final String ONE = ".export p. p(1).";

  private final List<Message> sent = new ArrayList<>();

  @Test
  void anOriginCannotReadASealedBatchByReplayingItToATableThatAnswersTheOrigin() {
    String keeper =
        """
        .export ok, open.
        ok() :- name@c(2, N), N != none.
        ok() :- p@d(0).
        ok() :- p@e(0).
        open(X) :- p@d(X), X != none.
        """;
    String names = ".export name. name(1, plain). name(2, classified).";
    var peers = new Peers("", keeper, names, ONE, ONE).withSeals();
    peers.tamper(message -> note(message instanceof Message.Bundle one ? wide(one) : message));
    assertThat(peers.asAuditor("?- ok@b().").rows()).hasSize(1);
    Message.Bundle toKeeper = last(Message.Bundle.class);
    Message.SealedBatch answer =
        toKeeper.sealedBatches().stream().filter(each -> each.node() == 4).findAny().orElseThrow();

    peers.hold((_, to) -> to == 6);
    var spying = peers.start("?- open@b(X).", false, false);
    peers.pass(5);
    Message.Work second = last(Message.Work.class);
    // As if the origin had found a way to make the seal fit the other attempt.
    long id = answer.id();
    byte[] contents =
        new ClearSeals(2)
            .open(4, Message.SealedBatch.context(toKeeper.attempt(), id), answer.sealed());
    long context = Message.SealedBatch.context(second.attempt(), id);
    var sealedBatch =
        new Message.SealedBatch(
            4, id, new ClearSeals(4).seal(2, context, requireNonNull(contents)));
    inject(
        peers,
        0,
        2,
        new Message.Bundle(
            second.query(),
            second.attempt(),
            second.terms(),
            CriticalPath.START,
            1000,
            false,
            List.of(sealedBatch),
            List.of()));
    peers.pass(5);
    peers.release();
    assertThat(all(Message.Report.class))
        .noneMatch(report -> new String(report.batch(), UTF_8).contains("classified"));
    assertThat(peers.finish(spying).rows()).containsExactly("1");
  }

  @Test
  void anOriginCannotHaveASealedCallAnsweredInAnotherQuery() {
    String caller = ".export p. p(X) :- p@c(X). p(X) :- p@d(X). p(X) :- p@e(X).";
    var peers = new Peers("", caller, ONE, ONE, ONE).withSeals();
    peers.tamper(this::note);
    assertThat(peers.asAuditor("?- p@b(X).").rows()).containsExactly("1");
    Message.Bundle first = all(Message.Bundle.class).getFirst();
    Message.SealedBatch call = first.sealedBatches().getFirst();

    long query = first.query() + 1;
    long attempt = Terms.attemptId(query, first.terms());
    long id = call.id() ^ first.attempt() ^ attempt;
    List<Message.SealedBatch> replayed = List.of(new Message.SealedBatch(2, id, call.sealed()));
    var bundle =
        new Message.Bundle(
            query, attempt, first.terms(), CriticalPath.START, 1000, false, replayed, List.of());
    sent.clear();
    List.of(4, 6, 8).forEach(node -> inject(peers, 0, node, bundle));
    peers.pass(5);

    assertThat(all(Message.Report.class)).isEmpty();
    assertThat(all(Message.Fault.class)).isNotEmpty();
  }

  @Test
  void aRelationsNameThatAMemberMadeUpIsNotTakenForTheWordsOfThePeerThatLacksIt() {
    var peers = new Peers("", ".export p. p(X) :- sells_counterfeits@c(X).", ONE);

    assertThat(peers.asAuditor("?- p@b(X).").verdict().missing())
        .singleElement()
        .extracting(Missing::detail)
        .isEqualTo("a call from b names a relation that it lacks: sells_counterfeits");
  }

  @Test
  void aBundleThatArrivesTwiceCostsNoAttempt() {
    String caller = ".export p. p(X) :- p@c(X). p(X) :- p@d(X). p(X) :- p@e(X).";
    var peers = new Peers("", caller, ONE, ONE, ONE).withSeals();
    peers.tamper(this::note);
    peers.hold((_, to) -> to == 8);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(90);

    inject(peers, 0, 4, all(Message.Bundle.class).getFirst());
    peers.release();

    assertThat(peers.finish(answer).verdict().stats().attempts()).isOne();
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, Codec.MAX_NODE + 1})
  void troubleWithAMadeUpNodeLeavesNoMarkOnLaterQueries(int node) {
    var peers = new Peers("", ONE);
    long query = askAndHold(peers);
    inject(
        peers,
        2,
        0,
        new Message.Fault(query, sent.getFirst().attempt(), new FaultCause.LinkSilent(node)));
    peers.release();
    peers.pass(20);

    assertThat(peers.asAuditor("?- p@b(X).").missing()).isEmpty();
    assertThat(Terms.decode(last(Message.Work.class).terms()).route().down().size()).isZero();
  }

  @Test
  void madeUpPeersInReportsCountAgainstTheirQuery() {
    var peers = new Peers(4 * MIB, "", ONE, ONE);
    long query = askAndHold(peers);
    for (int sequence = 0; sequence < 100; sequence++) {
      List<Message.PeerWork> madeUp =
          IntStream.range(1000 * (sequence + 1), 1000 * (sequence + 2))
              .mapToObj(peer -> new Message.PeerWork(peer, 1, 1, 0, 0))
              .toList();
      inject(peers, 2, 0, report(query, sequence, madeUp, List.of()));
      peers.step();
    }
    assertThat(peers.origin().footprint().coordinators()).isZero();
  }

  @Test
  void reportsThatCanNeverBeAppliedCountAgainstTheirQuery() {
    var peers = new Peers(4 * MIB, "", ONE, ONE);
    long query = askAndHold(peers);
    for (int sequence = 1; sequence <= 8; sequence++) {
      inject(peers, 2, 0, report(query, sequence, List.of(sealedBatch(4, MIB))));
      peers.step();
    }
    assertThat(peers.origin().footprint().coordinators()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8 << 10, MIB})
  void noFloodOfSealedBatchesMakesAFrameTooLargeToSend(int bytes) {
    var peers = new Peers("", ONE, ONE);
    long query = askAndHold(peers);
    int count = 2 * MIB / (bytes + 32);
    List<Message.SealedBatch> sealedBatches = Collections.nCopies(count, sealedBatch(4, bytes));
    for (int sequence = 0; sequence < 20; sequence++) {
      inject(peers, 2, 0, report(query, sequence, sealedBatches));
    }
    peers.step();
    assertThat(all(Message.Bundle.class))
        .isNotEmpty()
        .allMatch(bundle -> new Codec().encode(bundle).length < Lane.QUERY.mostFrameBytes());
  }

  @Test
  void sealedBatchesWaitForACongestedLinkWhichOtherQueriesNeedToo() {
    var peers = new Peers("", ONE, ONE);
    long query = askAndHold(peers);
    peers.congest(node -> node == 4);
    IntStream.range(0, 3)
        .forEach(
            sequence -> inject(peers, 2, 0, report(query, sequence, List.of(sealedBatch(4, MIB)))));
    peers.pass(300);
    assertThat(all(Message.Bundle.class)).isEmpty();
    assertThat(peers.memory(0).heldBytes()).isGreaterThan(3 * MIB);

    peers.congest(_ -> false);
    peers.pass(30);
    assertThat(all(Message.Bundle.class).stream().flatMap(each -> each.sealedBatches().stream()))
        .hasSize(3);
  }

  @Test
  void aSiteThatIsGivenNoWorkStillCountsItsTerms() {
    var peers = new Peers("", ONE);
    askAndHold(peers);
    Terms honest = Terms.decode(last(Message.Work.class).terms());
    for (int peer = 0; peer < 3000; peer++) {
      honest.pins().put(peer, new Pin.AsOf(1));
    }
    byte[] terms = honest.encode();
    inject(
        peers,
        0,
        2,
        new Message.Bundle(
            7,
            Terms.attemptId(7, terms),
            terms,
            CriticalPath.START,
            1000,
            false,
            List.of(),
            List.of()));
    assertThat(peers.memory(2).heldBytes()).isGreaterThan(3000 * 48);
  }

  /** Returns the id of a query that is waiting for b, and that nothing more is heard of. */
  private long askAndHold(Peers peers) {
    peers.tamper(this::note);
    peers.hold((from, _) -> from == 0);
    peers.start("?- p@b(X).", false, false);
    peers.pass(2);
    return sent.getFirst().query();
  }

  private static void inject(Peers peers, int from, int to, Message message) {
    try {
      peers.node(to).receive(from, new Codec().encode(message));
    } catch (MalformedException refused) {
      // A worker counts it and goes on.
    }
  }

  private static Message.SealedBatch sealedBatch(int node, int bytes) {
    return new Message.SealedBatch(node, 1, new byte[bytes]);
  }

  private Message.Report report(long query, int sequence, List<Message.SealedBatch> sealedBatches) {
    return report(query, sequence, List.of(), sealedBatches);
  }

  private Message.Report report(
      long query,
      int sequence,
      List<Message.PeerWork> work,
      List<Message.SealedBatch> sealedBatches) {
    return new Message.Report(
        query,
        sent.getFirst().attempt(),
        1,
        sequence,
        CriticalPath.START,
        new long[0],
        List.of(),
        new int[0],
        work,
        List.of(),
        0,
        0,
        new byte[0],
        sealedBatches,
        Message.PathNotes.NONE,
        List.of(),
        List.of());
  }

  /** Asks that the replies come by way of the origin too. */
  private static Message wide(Message.Bundle one) {
    return new Message.Bundle(
        one.query(),
        one.attempt(),
        one.terms(),
        one.criticalPath(),
        one.millisLeft(),
        true,
        one.sealedBatches(),
        one.letters());
  }

  private Message note(Message message) {
    sent.add(message);
    return message;
  }

  private <T extends Message> List<T> all(Class<T> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private <T extends Message> T last(Class<T> kind) {
    return all(kind).getLast();
  }
}
