package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.BatchWriter;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;

/** What a client or a member can make an engine hold or do. Peer K is on nodes 2K and 2K + 1. */
class EngineBoundsTest {
  private static final int MIB = 1 << 20;
  private static final String ONE = ".export p. p(1).";

  /** Keys that all collide take several times as long, and others a small part of it. */
  private static final Duration LINEAR_TIME = Duration.ofSeconds(3);

  private final MemoryAccount scratch = new MemoryBudget(1L << 40).open(new Asker(0, "liar"));
  private final List<Message> sent = new ArrayList<>();
  private Peers peers = new Peers(16 * MIB, "", ONE, ONE);

  @Test
  void pinsAndBundlesOpenASiteOnlyIfTheOriginSendsThem() {
    Message.Work honest = honestWork();
    inject(4, 2, pins(honest.query(), honest.terms()));
    inject(
        4,
        2,
        new Message.Bundle(
            honest.query(),
            honest.attempt(),
            honest.terms(),
            CriticalPath.START,
            1000,
            false,
            List.of(),
            List.of()));
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void paddedTermsOpenNoSite() {
    byte[] terms = honestWork().terms();
    inject(0, 2, pins(7, Arrays.copyOf(terms, terms.length + 1000)));
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void termsThatAreLongerThanTheDirectoryCanExplainOpenNoSite() {
    Terms terms = Terms.decode(honestWork().terms());
    IntStream.range(0, 100_000).forEach(peer -> terms.pins().put(peer, new Pin.AsOf(1)));
    inject(0, 2, pins(7, terms.encode()));
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @ParameterizedTest(name = "by way of other nodes: {0}")
  @ValueSource(booleans = {false, true})
  void oneNodeCannotKeepQueriesOutWhateverNamesItUses(boolean isRelayed) {
    Message.Work honest = honestWork();
    peers.useDirectoryAt(_ -> true, EngineBoundsTest::withSixMorePeersOnNodeFour);
    for (int query = 0; query < 3000; query++) {
      int peer = 3 + query % 6;
      byte[] terms = withOrigin(honest, isRelayed ? 4 : 4 + query % 2, peer);
      long attempt = Terms.attemptId(query, terms);
      var work = new Message.Work(query, attempt, 1, terms, CriticalPath.START, 9000, new byte[0]);
      inject(isRelayed ? query % 2 : 4, 2, work);
      peers.node(2).work();
    }
    assertThat(peers.memory(2).heldBytes()).isGreaterThan(10 * MIB);
    assertThat(peers.memory(2).isCrowded()).isFalse();
  }

  @Test
  void norWithTheVersionsThatItsEndedAttemptsLeaveBehind() {
    Message.Work honest = honestWork();
    peers.useDirectoryAt(_ -> true, EngineBoundsTest::withSixMorePeersOnNodeFour);
    for (int query = 0; query < 8000; query++) {
      byte[] terms = withOrigin(honest, 4, 3 + query % 6);
      long attempt = Terms.attemptId(query, terms);
      // The batch is in the name of peer a, so it comes by way of that peer's node.
      inject(
          0,
          2,
          new Message.Work(query, attempt, 1, terms, CriticalPath.START, 9000, honest.batch()));
      peers.node(2).work();
      inject(4, 2, new Message.Finish(query, attempt, /* mayRetry= */ true));
    }
    assertThat(peers.memory(2).heldBytes()).isGreaterThan(10 * MIB);
    assertThat(peers.memory(2).isCrowded()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20_000})
  void returnAddressesAtMadeUpNodesGetNoFrames(int firstNode) {
    Message.Work work =
        withCalls(
            honestWork(),
            (call, batch) -> {
              var headers = new CallHeaders(scratch);
              for (int node = firstNode; node < firstNode + 500; node++) {
                ReturnAddress real = call.address();
                var address = new ReturnAddress(node, 0, 0, real.negated(), false, false, null);
                var header = headers.of(CallHeader.Kind.FORWARD, call.header().goal(), address);
                batch.call(header, 0, 1, call.tag(), call.row());
              }
            });
    // The network has no such nodes, so a frame for one would fail the test.
    inject(0, 2, work);
    peers.pass(5);
    assertThat(sent).anyMatch(Message.Fault.class::isInstance);
  }

  @ParameterizedTest(name = "after {0} slices")
  @CsvSource({"1, b p 4096 0", "100, b p 100000 100000"})
  void aLongBatchIsReadInSlicesAndStillWhole(int slices, String taken) {
    peers = new Peers("", ONE, ONE);
    Message.Work honest = honestWork();
    Message.Work work =
        withCalls(
            honest,
            (call, batch) ->
                IntStream.range(0, 100_000)
                    .forEach(_ -> batch.call(call.header(), 0, 1, call.tag(), call.row())));
    inject(0, 2, work);
    peers.pass(slices);
    inject(0, 2, new Message.Finish(honest.query(), honest.attempt()));
    assertThat(peers.disclosed()).containsExactly(taken);
  }

  @Test
  void messagesWhoseNamesCollideCostTheLedgerNoMoreThanOthers() {
    peers = new Peers("", ONE, ONE);
    Message.Work honest = honestWork();
    List<Message.Produced> produced = new ArrayList<>();
    // These crowd a narrow range of slots, at every size of table.
    for (long id = 0; produced.size() < 131_000; id++) {
      if ((HashCommon.mix(Message.nameOf(2, id)) & 0x3FFFF) < 2048) {
        produced.add(new Message.Produced(id, 4, 0, 2));
      }
    }
    Message.Report report = report(honest, produced, List.of());
    assertThat(timeOf(() -> inject(2, 0, report))).isLessThan(LINEAR_TIME);
  }

  @Test
  void aReportWhoseCausesComeOneByOneIsNotReadAgainForEach() {
    peers = new Peers("", ONE, ONE);
    Message.Work honest = honestWork();
    int count = 60_000;
    long[] consumed = LongStream.range(0, count).map(id -> Message.nameOf(3, id)).toArray();
    inject(2, 0, report(honest, 0, consumed, List.of(), List.of()));
    IntFunction<Message> cause =
        id ->
            report(honest, id, new long[0], List.of(new Message.Produced(id, 2, 0, 1)), List.of());
    // The member's other node holds back its first report, which then sets off all the others.
    IntStream.range(1, count).forEach(id -> inject(3, 0, cause.apply(id)));
    assertThat(timeOf(() -> inject(3, 0, cause.apply(0)))).isLessThan(LINEAR_TIME);
  }

  @Test
  void manyOutstandingMessagesMakeNoLaterFrameOrTimerSlow() {
    peers = new Peers("", ONE, ONE);
    Message.Work honest = honestWork();
    for (int sequence = 0; sequence < 4; sequence++) {
      List<Message.Produced> produced =
          LongStream.range(131_000L * sequence, 131_000L * (sequence + 1))
              .mapToObj(id -> new Message.Produced(id, 3, 0, 1))
              .toList();
      inject(2, 0, report(honest, sequence, new long[0], produced, List.of()));
    }
    var last = List.of(new Message.Produced(1_000_000, 5, 0, 2));
    inject(2, 0, report(honest, 4, new long[0], last, List.of()));
    var fault = new Message.Fault(honest.query(), honest.attempt(), new FaultCause.LinkSilent(4));

    assertThat(timeOf(() -> IntStream.range(0, 1000).forEach(_ -> inject(2, 0, fault))))
        .isLessThan(LINEAR_TIME);
    assertThat(timeOf(() -> peers.pass(20_000))).isLessThan(LINEAR_TIME);
    assertThat(peers.hasProbed(0, 5)).as("the addressee of the newest message is probed").isTrue();
  }

  @Test
  void aReportThatNamesMadeUpNodesMakesTheOriginSendThemNothing() {
    Message.Work honest = honestWork();
    List<Message.SealedBatch> sealedBatches =
        IntStream.range(100, 600)
            .mapToObj(n -> new Message.SealedBatch(n, 1, new byte[1]))
            .toList();
    inject(2, 0, report(honest, List.of(), sealedBatches));
    peers.pass(300);
    assertThat(sent).noneMatch(Message.Bundle.class::isInstance);
  }

  @Test
  void madeUpCopiesDoNotMakeTheTermsGrowWithoutEnd() {
    Message.Work work = honestWork();
    for (int peer = 1000; peer < 1500; peer++) {
      var cause = new FaultCause.CopyUnavailable(peer);
      inject(5, 0, new Message.Fault(work.query(), work.attempt(), cause));
      peers.step();
      work = lastWork();
    }
    assertThat(Terms.decode(work.terms()).route().unavailable().size()).isLessThanOrEqualTo(64);
  }

  @Test
  void aQueryThatWaitsForADeadPeerPaysForItsListOfMissingPeers() {
    peers.origin().lost(2);
    peers.origin().lost(3);
    String query = callsOfPeerBAndAThousandUnknownPeers();
    List<Peers.Answer> answers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      answers.add(peers.start(query, false, false));
      peers.pass(10);
    }
    // Each keeps about 400 kB, and the node has 12 MiB for them.
    assertThat(answers.stream().filter(each -> !each.isOver()).count()).isBetween(10L, 30L);
  }

  @Test
  void aReportOfManyPeersIsNotComparedWithEachMissingPeer() {
    peers = new Peers("", ONE, ONE);
    peers.origin().lost(2);
    peers.origin().lost(3);
    peers.start(callsOfPeerBAndAThousandUnknownPeers(), false, false);
    peers.pass(40);
    peers.tamper(this::note);
    peers.origin().restored(2);
    while (sent.stream().noneMatch(Message.Work.class::isInstance)) {
      peers.step();
    }
    Message.Work honest = lastWork();
    List<Message.PeerWork> work =
        IntStream.range(100, 131_000).mapToObj(id -> new Message.PeerWork(id, 1, 1, 0, 0)).toList();
    var report =
        new Message.Report(
            honest.query(),
            honest.attempt(),
            0,
            1,
            CriticalPath.START,
            new long[0],
            List.of(),
            new int[0],
            work,
            List.of(),
            0,
            0,
            new byte[0],
            List.of(),
            Message.PathNotes.NONE,
            List.of(),
            List.of());

    assertThat(timeOf(() -> IntStream.range(0, 8).forEach(_ -> inject(4, 0, report))))
        .isLessThan(LINEAR_TIME);
  }

  private static String callsOfPeerBAndAThousandUnknownPeers() {
    String digits =
        IntStream.range(0, 10).mapToObj("d(\"%d\")."::formatted).collect(Collectors.joining());
    return digits
        + """
        r(X) :- p@b(X).
        r(X) :- d(A), d(B), d(C), Name = concat(concat(A, B), concat(C, "%s")), p@Name(X).
        ?- r(X).
        """
            .formatted("x".repeat(120));
  }

  private Message note(Message message) {
    sent.add(message);
    return message;
  }

  /** The first frame of a query that waits for b, and whose frames go nowhere from now on. */
  private Message.Work honestWork() {
    peers.tamper(this::note);
    peers.hold((_, _) -> true);
    peers.start("?- p@b(X).", false, false);
    peers.pass(2);
    return lastWork();
  }

  private Message.Work lastWork() {
    return (Message.Work) sent.stream().filter(Message.Work.class::isInstance).toList().getLast();
  }

  private Message.Work withCalls(
      Message.Work honest, BiConsumer<Forgeries.Call, BatchWriter> calls) {
    var batch = new BatchWriter(scratch);
    calls.accept(new Forgeries().callsIn(honest.batch()).getFirst(), batch);
    return new Message.Work(
        honest.query(),
        honest.attempt(),
        honest.id(),
        honest.terms(),
        CriticalPath.START,
        9000,
        batch.finish());
  }

  private static Message.VersionPins pins(long query, byte[] terms) {
    return new Message.VersionPins(query, Terms.attemptId(query, terms), terms, 9000, List.of());
  }

  private static byte[] withOrigin(Message.Work honest, int node, int peer) {
    Terms old = Terms.decode(honest.terms());
    var route = new Route(node, peer, IntSet.of(), IntSet.of(), IntSet.of(), LongSet.of());
    return new Terms(1, route, "t", 9000, old.today(), old.pins(), false, false).encode();
  }

  private static Directory withSixMorePeersOnNodeFour(Directory old) {
    var all = new ArrayList<>(old.peers());
    IntStream.range(3, 9).forEach(id -> all.add(new Peer(id, Value.of("p" + id), 4, 5)));
    return new Directory(2, old.nodes(), all);
  }

  private static Message.Report report(
      Message.Work of, List<Message.Produced> produced, List<Message.SealedBatch> sealedBatches) {
    return report(of, 0, new long[0], produced, sealedBatches);
  }

  private static Message.Report report(
      Message.Work of,
      int sequence,
      long[] consumed,
      List<Message.Produced> produced,
      List<Message.SealedBatch> sealedBatches) {
    return new Message.Report(
        of.query(),
        of.attempt(),
        0,
        sequence,
        CriticalPath.START,
        consumed,
        produced,
        new int[0],
        List.of(),
        List.of(),
        0,
        0,
        new byte[0],
        sealedBatches,
        Message.PathNotes.NONE,
        List.of(),
        List.of());
  }

  /** The engines run on this thread. Its CPU time leaves out other tests' use of the cores. */
  private static Duration timeOf(Runnable work) {
    var threads = ManagementFactory.getThreadMXBean();
    long began = threads.getCurrentThreadCpuTime();
    work.run();
    return Duration.ofNanos(threads.getCurrentThreadCpuTime() - began);
  }

  private void inject(int from, int to, Message message) {
    try {
      peers.node(to).receive(from, new Codec().encode(message));
    } catch (MalformedException refused) {
      // A worker counts it and goes on.
    }
  }
}
