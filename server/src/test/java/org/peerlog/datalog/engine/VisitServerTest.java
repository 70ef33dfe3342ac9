package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.EndedQueries;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The answering side of visits, against an origin that the test plays by hand. Peers b, c and d are
 * on node 2, and peer a is on node 0.
 */
class VisitServerTest {
  private static final int BOTH = WalkEntry.CALL | WalkEntry.OFFER;
  private static final long QUERY = 77;
  private static final int NODE = 2;
  private static final int PARTS = 40;
  private static final String SOURCE =
      """
      .export source, status.
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      """;
  private static final String CHAIN =
      SOURCE
          + "component(A, P, b) :- A < 100000, P = A + 1. status(_P, ok). .mode source(+, ?, ?)."
          + " .mode status(+, ?). .mode component(+, ?, ?).";
  private static final byte[] SHAPE = shapeOf("?- source@b(0, P, M), status@M(P, S).");
  private static final byte[] TERMS =
      new Terms(
              1,
              new Route(0, 0, IntSet.of(), IntSet.of(), IntSet.of(), LongSet.of()),
              "tester",
              600_000,
              Dates.TODAY,
              new Int2ObjectOpenHashMap<>(),
              /* asWritten= */ false,
              /* mayRelay= */ false)
          .encode();

  private final ArrayDeque<Message> heard = new ArrayDeque<>();
  private Peers peers = new Peers("", CHAIN);
  private int visits;

  private record Part(int peer, int number) {}

  private record Entry(Part part, int flags, List<Part> calls, List<String> answers) {}

  static IntStream seeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void visitsGiveEachRecordOfTheClosureOnceUnlessTheNodeHasForgottenIt(int seed) {
    var random = new SplittableRandom(seed);
    Map<Part, Set<Part>> bills = new HashMap<>();
    var rules = new String[] {"", SOURCE, SOURCE, SOURCE};
    for (int peer = 1; peer < rules.length; peer++) {
      for (int number = 0; number < PARTS; number++) {
        Set<Part> bill = new HashSet<>();
        for (int left = random.nextInt(number == 0 ? 1 : 0, 4); left > 0; left--) {
          var line = new Part(random.nextInt(rules.length), random.nextInt(PARTS));
          bill.add(line);
          rules[peer] += "component(%d, %d, %c). ".formatted(number, line.number, 'a' + line.peer);
        }
        bills.put(new Part(peer, number), bill);
        rules[peer] += "status(%d, s%d_%d). ".formatted(number, peer, number);
      }
    }
    int fuel = 1 + random.nextInt(300);
    use(
        new Peers(
            new EngineLimits(fuel, 4 * fuel, 1 + random.nextInt(600), 0, 0, 32_768, 400), rules));
    boolean isLong = random.nextBoolean();
    boolean forgets = random.nextInt(4) == 0;

    SequencedSet<Part> due = new LinkedHashSet<>(List.of(new Part(1, 0)));
    List<Part> given = new ArrayList<>();
    while (!due.isEmpty()) {
      List<Part> calls = due.stream().limit(1 + random.nextInt(20)).toList();
      Visit visit = visit(calls, isLong);
      List<Entry> entries = read(calls, ask(visit, random.nextBoolean() ? 1 : 2));
      assertThat(entries).isNotEmpty();
      for (Entry entry : entries) {
        Part part = entry.part;
        assertThat(entry.flags).isEqualTo(BOTH);
        assertThat(entry.calls).containsExactlyInAnyOrderElementsOf(bills.get(part));
        assertThat(entry.answers).containsExactly("s%d_%d".formatted(part.peer, part.number));
        assertThat(!isLong || calls.contains(part)).isTrue();
        given.add(part);
        entry.calls.stream().filter(call -> call.peer != 0).forEach(due::add);
      }
      given.forEach(due::remove);
      if (forgets && random.nextInt(5) == 0) {
        idle(7000);
      }
    }

    assertThat(Set.copyOf(given)).isEqualTo(closure(bills));
    if (isLong || !forgets) {
      assertThat(given).doesNotHaveDuplicates();
    }
    end();
    assertThat(
            peers.disclosed().stream()
                .filter(entry -> entry.contains("status"))
                .mapToInt(entry -> Integer.parseInt(entry.split(" ", -1)[3]))
                .sum())
        .isEqualTo(given.size());
    assertThat(peers.memory(NODE).heldBytes()).isZero();
  }

  private static Set<Part> closure(Map<Part, Set<Part>> bills) {
    Set<Part> reached = new HashSet<>();
    var queue = new ArrayDeque<>(List.of(new Part(1, 0)));
    while (queue.poll() instanceof Part part) {
      if (part.peer != 0 && reached.add(part)) {
        queue.addAll(bills.get(part));
      }
    }
    return reached;
  }

  @Test
  void aNodeKeepsOnlyTheFirstVersionBetweenVisits() {
    use(peers);
    assertThat(versionRead()).isEqualTo(1);
    assertThat(peers.node(NODE).footprint().sites()).isZero();
    peers.write();
    idle(7000);

    assertThat(peers.memory(NODE).heldBytes()).isPositive();
    assertThat(versionRead()).isEqualTo(1);
    end();
    assertThat(peers.memory(NODE).heldBytes()).isZero();
  }

  @Test
  void aNodeThatHasRestartedReadsTheVersionThatTheVisitNames() {
    use(peers);
    assertThat(versionRead()).isEqualTo(1);
    peers.write();
    peers.restartUnnoticed(NODE);

    assertThat(versionRead(new Message.Version(1, 1))).isEqualTo(1);
  }

  @Test
  void aNodeThatHearsOfNoEndAsksWithoutEndingTheAttempt() {
    use(peers);
    var _ = versionRead();
    idle(20_000);

    assertThat(heard).isNotEmpty().allMatch(Message.LeaseDue.class::isInstance);
  }

  @Test
  void onlyItsOriginCanEndAQueryOrVisitInItsName() {
    use(peers);
    var _ = versionRead();
    peers.write();
    peers.node(NODE).receive(3, new Codec().encode(new EndedQueries(new long[] {QUERY})));
    peers.node(NODE).receive(3, new Codec().encode(visit(List.of(new Part(1, 5)), false)));
    idle(7000);

    assertThat(heard).isEmpty();
    assertThat(versionRead()).isEqualTo(1);
  }

  @Test
  void aLongWalkHoldsNoMoreMemoryAsItGoesOn() {
    use(peers);
    List<Long> held = new ArrayList<>();
    for (int from = 0; from < 50_000; from += 500) {
      List<Part> calls = IntStream.range(from, from + 500).mapToObj(i -> new Part(1, i)).toList();
      assertThat(read(calls, ask(visit(calls, /* isLong= */ true), 1))).hasSize(500);
      held.add(peers.memory(NODE).heldBytes());
    }

    assertThat(held.getLast()).isLessThan(2 * held.get(2));
  }

  @Test
  void aVisitAsLargeAsItsCreditIsAnsweredWholeAndOnlyWantOfMemoryLowersIt() {
    use(peers);
    int credit = ask(longVisitOf(100), 1).credit();
    VisitReply full = ask(longVisitOf(credit), 1);
    peers.setBusy(NODE, 100);

    assertThat(read(partsUpTo(credit), full)).hasSize(credit);
    assertThat(ask(longVisitOf(100), 1).credit()).isGreaterThanOrEqualTo(credit);
    peers.memory(NODE).open(new Asker(1, "other")).reserve(peers.memory(NODE).limitBytes() / 2);
    assertThat(ask(longVisitOf(100), 1).credit()).isBetween(1, credit / 3);
  }

  @Test
  void aReplyDoesNotShowWhatAMakerWouldAskItsCertifier() {
    use(
        new Peers(
            "", SOURCE + "component(0, 1, a). status(0, S) :- approved@c(hidden_lot, S).", ""));
    List<Part> calls = List.of(new Part(1, 0));

    assertThat(read(calls, ask(visit(calls, false), 1)))
        .containsExactly(
            new Entry(calls.getFirst(), RecordEntry.CALLED, List.of(new Part(0, 1)), List.of()));
    assertThat(peers.heardBy('a')).doesNotContain("hidden_lot", "approved");
  }

  @Test
  void aPeerThatDoesNotLetAllCallItRefusesAndItsNeighboursCallIsLeftToTables() {
    String closed = SOURCE.replace(".export source, status.", ".export source to b.");
    use(
        new Peers(
            "", SOURCE + "component(0, 1, c). status(0, ok).", closed + "component(1, 2, c)."));
    List<Part> calls = List.of(new Part(1, 0), new Part(2, 1));

    assertThat(read(calls, ask(visit(calls, false), 1)))
        .containsExactly(
            new Entry(calls.getFirst(), RecordEntry.ANSWERED, List.of(), List.of("ok")),
            new Entry(calls.getLast(), RecordEntry.REFUSED, List.of(), List.of()));
  }

  @Test
  void aVersionThatIsGoneFailsItsCallsAndIsNamed() {
    use(peers);
    peers.write();
    peers.sweep();
    List<Part> calls = partsUpTo(3);
    VisitReply reply = ask(visit(calls, false, new Message.Version(1, 1)), 1);

    assertThat(read(calls, reply)).hasSize(3).allMatch(entry -> entry.flags == RecordEntry.FAILED);
    assertThat(reply.failures())
        .map(failure -> failure.missing().reason())
        .containsExactly(Missing.Reason.VERSION_GONE);
  }

  private void use(Peers others) {
    peers = others.onSharedNodes();
    peers.hold((_, to) -> to == 0);
    peers.tamper(
        message -> {
          heard.add(message);
          return message;
        });
  }

  private void idle(int millis) {
    for (int passed = 0; passed < millis; passed += 500) {
      peers.skip(500);
      peers.step();
    }
  }

  private void end() {
    peers.node(NODE).receive(0, new Codec().encode(new EndedQueries(new long[] {QUERY})));
  }

  private long versionRead(Message.Version... known) {
    return ask(visit(partsUpTo(1), /* isLong= */ true, known), 1).peers().getFirst().version();
  }

  private static List<Part> partsUpTo(int count) {
    return IntStream.range(0, count).mapToObj(i -> new Part(1, i)).toList();
  }

  private Visit longVisitOf(int count) {
    return visit(partsUpTo(count), /* isLong= */ true);
  }

  private Visit visit(List<Part> parts, boolean isLong, Message.Version... known) {
    var calls = new ByteWriter(64);
    parts.forEach(part -> WalkEntry.write(calls, BOTH, part.peer, Row.of(Value.of(part.number))));
    return new Visit(
        QUERY,
        Terms.attemptId(QUERY, TERMS),
        visits++,
        TERMS,
        CriticalPath.START,
        600_000,
        isLong,
        SHAPE,
        List.of(known),
        calls.toArray(),
        List.of(),
        /* keeps= */ false,
        Visit.NONE_HELD,
        new long[0],
        SealedConsults.InVisit.NONE,
        /* lessons= */ null);
  }

  /** However many copies arrive, the node must send one frame. */
  private VisitReply ask(Visit visit, int copies) {
    heard.clear();
    for (int i = 0; i < copies; i++) {
      peers.node(NODE).receive(0, new Codec().encode(visit));
    }
    while (peers.node(NODE).hasWork()) {
      peers.node(NODE).work();
    }
    assertThat(heard).hasSize(1);
    var reply = (VisitReply) heard.remove();
    assertThat(reply.visit()).isEqualTo(visit.id());
    return reply;
  }

  private static List<Entry> read(List<Part> asked, VisitReply reply) {
    List<Part> places = new ArrayList<>(asked);
    List<Entry> entries = new ArrayList<>();
    for (var cursor = new RecordEntry(reply.records(), 1); cursor.next(); ) {
      var entry =
          new Entry(
              places.get(cursor.place()), cursor.flags(), new ArrayList<>(), new ArrayList<>());
      while (cursor.nextCall()) {
        int number = Integer.parseInt(cursor.binding().values()[0].toString());
        entry.calls.add(new Part(cursor.callee(), number));
      }
      for (ByteReader in = cursor.answers().reader(); in.remaining() > 0; ) {
        entry.answers.add(in.getRow(new Row()).values()[0].toString());
      }
      if (!cursor.has(RecordEntry.FAILED)) {
        assertThat(reply.peers())
            .anyMatch(work -> work.peer() == entry.part.peer && work.epoch() != 0);
      }
      places.addAll(entry.calls);
      entries.add(entry);
    }
    return entries;
  }

  /** As a real origin sends it. */
  private static byte[] shapeOf(String query) {
    var peers = new Peers("", CHAIN.replace("100000", "1"));
    List<byte[]> shapes = new ArrayList<>();
    peers.tamper(
        message -> {
          if (message instanceof Visit visit) {
            shapes.add(visit.shape());
          }
          return message;
        });
    peers.asOwner(query);
    return shapes.getFirst();
  }
}
