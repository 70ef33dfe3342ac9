package org.peerlog.acceptance.abuse;

import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.path.Call;
import org.peerlog.datalog.engine.path.HostileMappingFrames;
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
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.access.HostileKeyringFrames;
import org.peerlog.peer.access.Keyring;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.replication.HostileCatchUp;
import org.peerlog.peer.replication.HostileReplicationFrames;

/**
 * Makes well-formed frames that are as costly as a member can make them, with the server's own wire
 * classes. Sizes are drawn as for {@link Attacks}.
 */
final class HostileFrames {
  /** What a frame's largest part may take, which leaves room for the rest. */
  private static final int ROOM_BYTES = Lane.QUERY.mostFrameBytes() - (1 << 20);

  private static final int MOST_DEADLINE_MILLIS = 10_000;

  private static final Date TODAY = Date.of(LocalDate.of(2027, 1, 1));

  static final SequencedMap<String, Function<HostileFrames, Volley>> KINDS = new LinkedHashMap<>();

  static {
    KINDS.put("member-reports", HostileFrames::reports);
    KINDS.put("member-sites", HostileFrames::sites);
    KINDS.put("member-names", HostileFrames::longNames);
    KINDS.put("member-lists", HostileFrames::longLists);
    KINDS.put("member-bindings", HostileFrames::bindings);
    KINDS.put("member-control", HostileFrames::control);
    KINDS.put("member-replication", HostileFrames::replication);
    KINDS.put("member-tokens", HostileFrames::tokens);
    KINDS.put("member-walks", HostileFrames::walks);
  }

  /** Those that {@link AbuseIT} does not send. Each has once stopped or stalled a node. */
  static final SequencedMap<String, Function<HostileFrames, Volley>> LATER_KINDS =
      new LinkedHashMap<>();

  static {
    LATER_KINDS.put("member-idle-sites", HostileFrames::idleSites);
    LATER_KINDS.put("member-collisions", HostileFrames::collisions);
    LATER_KINDS.put("member-addresses", HostileFrames::returnAddresses);
    LATER_KINDS.put("member-revoked", HostileFrames::revokedTokens);
    LATER_KINDS.put("member-entries", HostileFrames::entries);
    LATER_KINDS.put("member-checkpoints", HostileFrames::checkpoint);
    LATER_KINDS.put("member-confirmations", HostileFrames::confirmations);
  }

  /** Any number of frames for one link. */
  record Volley(Lane lane, int node, Supplier<byte[]> frames) {}

  /** A peer that is called, and the copy that the attempt's route leads to. */
  private record Callee(Peer peer, int node) {}

  private final NodeFolder folder;
  private final Random random;
  private final Attacks sizes;
  private final IntToLongFunction reconciliationAt;
  private final HostileCatchUp catchUp;
  private final Peer origin;
  private final Route route;
  private final Codec codec = new Codec();

  HostileFrames(
      NodeFolder folder,
      Random random,
      IntToLongFunction reconciliationAt,
      HostileCatchUp catchUp) {
    this.catchUp = catchUp;
    this.folder = folder;
    this.random = random;
    this.sizes = new Attacks(random);
    this.reconciliationAt = reconciliationAt;
    this.origin = peer(Target.ON_HOSTILE_NODE.getLast());
    this.route =
        new Route(folder.id(), origin.id(), IntSet.of(), IntSet.of(), IntSet.of(), LongSet.of());
  }

  Volley volley(String kind) {
    return requireNonNull(KINDS.getOrDefault(kind, LATER_KINDS.get(kind))).apply(this);
  }

  /** A report for a query that does not exist, whose failures take four bytes each. */
  Volley reportOfFailures(int node, int count) {
    var failure = new Message.Failure(0, new Missing("", Missing.Reason.DENIED, ""));
    byte[] frame = report(0, 0, nCopies(count, failure), 0);
    return new Volley(Lane.QUERY, node, () -> frame);
  }

  /** Each frame opens a site that takes a fact of the peer, so that the name is logged. */
  Volley callsBy(String token, String peer) {
    Callee callee = callee(peer);
    byte[] batch = call(callee, "n", 1, 0, List.of(Row.of(Value.of(1))));
    return newQueries(callee, terms(token, 0), batch, 1);
  }

  private Volley reports() {
    int count = sizes.size(1, ROOM_BYTES / 16);
    var failure =
        new Message.Failure(
            0,
            new Missing(
                "acme",
                Missing.Reason.DENIED,
                "x".repeat(Math.min(1000, ROOM_BYTES / count - 16))));
    Supplier<byte[]> frames =
        switch (random.nextInt(5)) {
          case 0 -> reportOfFailures(0, sizes.size(1, ROOM_BYTES / 4)).frames;
          case 1 -> repeat(report(count, 0, List.of(), 0));
          case 2 -> repeat(report(0, count, List.of(), 0));
          case 3 -> repeat(report(0, 0, nCopies(count, failure), 0));
          default -> repeat(report(0, 0, List.of(), sizes.size(1, ROOM_BYTES)));
        };
    return new Volley(Lane.QUERY, callee().node, frames);
  }

  private Volley sites() {
    Callee callee = callee();
    List<Row> nothingGiven = List.of(Row.EMPTY);
    byte[] batch =
        switch (random.nextInt(6)) {
          case 0 -> call(callee, "up", 0, 1, nothingGiven);
          case 1 -> call(callee, "document", 0, 2, nothingGiven);
          case 2 -> call(callee, "source", 1, 2, List.of(Row.of(Value.of("P0"))));
          case 3 -> call(callee, "absent", 0, 1, nothingGiven);
          case 4 -> call(callee, "n", 1, 0, List.of(Row.of(Value.of(1))));
          default -> new byte[0];
        };
    return newQueries(callee, terms("dana", 0), batch, deadline());
  }

  private Volley longNames() {
    Callee callee = callee();
    String name = "x".repeat(sizes.around(SizeLimits.NAME_BYTES, ROOM_BYTES));
    return random.nextBoolean()
        ? callsBy(name, callee.peer.name().toString())
        : newQueries(
            callee, terms("dana", 0), call(callee, name, 0, 1, List.of(Row.EMPTY)), deadline());
  }

  private Volley longLists() {
    Callee callee = callee();
    int count = sizes.around(SizeLimits.LIST_ITEMS, ROOM_BYTES / 12);
    byte[] terms = terms("dana", random.nextBoolean() ? count : 0);
    int deadline = deadline();
    List<Message.SealedBatch> sealed =
        nCopies(Math.min(count, ROOM_BYTES / 32), new Message.SealedBatch(0, 1, new byte[0]));
    List<Message.Version> versions = nCopies(count, new Message.Version(1, 1));
    boolean isBundle = random.nextBoolean();
    return queryVolley(
        callee.node,
        () -> {
          long query = random.nextLong();
          return isBundle
              ? new Message.Bundle(
                  query,
                  Terms.attemptId(query, terms),
                  terms,
                  CriticalPath.START,
                  deadline,
                  true,
                  sealed,
                  List.of())
              : new Message.VersionPins(
                  query, Terms.attemptId(query, terms), terms, deadline, versions);
        });
  }

  /** One site is sent batch after batch. Each binding costs its callee a scan. */
  private Volley bindings() {
    Callee callee = callee();
    int length = sizes.around(SizeLimits.TEXT_BYTES, ROOM_BYTES / 2);
    int count = sizes.size(1, ROOM_BYTES / (length + 16));
    byte[] terms = terms("dana", 0);
    long query = random.nextLong();
    int deadline = deadline();
    Row binding = Row.of(Value.of("x".repeat(length)));
    byte[] columns = {0, Adornment.BOUND, 1};
    byte[] batch = call(callee, "unindexed", new Adornment(columns), nCopies(count, binding));
    return queryVolley(callee.node, () -> work(query, terms, deadline, batch));
  }

  /** Small messages about queries that do not exist. */
  private Volley control() {
    Callee callee = callee();
    int kind = random.nextInt(5);
    return queryVolley(
        callee.node,
        () -> {
          long query = random.nextLong();
          return switch (kind) {
            case 0 -> new Message.Finish(query, 0);
            case 1 -> new Message.Check(query, 0);
            case 2 -> new Message.Poll(query, 0, callee.peer.id());
            case 3 -> new Message.Release(query, 0, 1, 1, 1);
            default -> new Message.Fault(query, 0, new FaultCause.LinkLost(callee.node));
          };
        });
  }

  /** Walks from parts of the product that is being audited. */
  private Volley walks() {
    Peer callee = peer(sizes.pick(Target.PEERS));
    var goal = new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0, 1}), Evidence.NONE);
    List<Call> calls =
        random
            .ints(sizes.size(1, 10_000), 0, Target.PARTS)
            .mapToObj(part -> new Call(callee.id(), goal, Row.of(Value.of("P" + part))))
            .toList();
    return queryVolley(
        callee.primary(), () -> HostileMappingFrames.visits(origin.id(), calls, TODAY, random));
  }

  private Volley replication() {
    Peer shared = peer(sizes.pick(Target.ON_HOSTILE_NODE));
    int node = shared.othersThan(folder.id()).getFirst();
    long id = reconciliationAt.applyAsLong(node);
    int bytes = sizes.size(16, Lane.REPLICATION.mostFrameBytes() - (1 << 20));
    int count = sizes.size(1, bytes / 16);
    byte[] frame =
        switch (random.nextInt(5)) {
          case 0 -> HostileReplicationFrames.knock(shared.name(), id);
          case 1 -> HostileReplicationFrames.entries(shared.name(), id, count, bytes / count - 16);
          case 2 -> HostileReplicationFrames.piece(shared.name(), id, bytes);
          case 3 -> HostileReplicationFrames.piece(shared.name(), id, 1);
          default -> HostileReplicationFrames.leave(shared.name(), id, "x".repeat(bytes));
        };
    return new Volley(Lane.REPLICATION, node, repeat(frame));
  }

  private Volley tokens() {
    Peer shared = peer(sizes.pick(Target.ON_HOSTILE_NODE));
    String name = "x".repeat(sizes.around(SizeLimits.NAME_BYTES, ROOM_BYTES / 2));
    byte[] frame =
        HostileKeyringFrames.tokens(
            shared.name(),
            folder.credentials().keys(),
            sizes.size(1, ROOM_BYTES / (name.length() + 80)),
            name);
    return new Volley(Lane.ACCESS, shared.othersThan(folder.id()).getFirst(), repeat(frame));
  }

  /** Sites in an honest member's name, with the longest life, and perhaps with padded terms. */
  private Volley idleSites() {
    Peer named = peer(sizes.pick(Target.PEERS));
    var forged =
        new Route(named.primary(), named.id(), IntSet.of(), IntSet.of(), IntSet.of(), LongSet.of());
    byte[] exact = terms(forged, "dana", IntStream.empty());
    int padding = random.nextBoolean() ? 0 : sizes.size(1, ROOM_BYTES / 2);
    return pins(Arrays.copyOf(exact, exact.length + padding), Integer.MAX_VALUE);
  }

  /** Pins for peers whose numbers share a few runs of slots in a table with no secret. */
  private Volley collisions() {
    IntStream colliding =
        IntStream.range(0, 1 << 19)
            .map(n -> HashCommon.invMix(n % (1 << 13) << 19 | n >> 13))
            .filter(key -> key > 0)
            .limit(sizes.size(100, SizeLimits.LIST_ITEMS / 4));
    return pins(terms(route, "dana", colliding), deadline());
  }

  private Volley pins(byte[] terms, int deadline) {
    return queryVolley(
        callee().node,
        () -> {
          long query = random.nextLong();
          return new Message.VersionPins(
              query, Terms.attemptId(query, terms), terms, deadline, List.of());
        });
  }

  /** Tail calls, each to be answered at another node, of which most do not exist. */
  private Volley returnAddresses() {
    Callee callee = callee();
    MemoryAccount memory = new MemoryBudget(1L << 40).open(new Asker(0, ""));
    var headers = new CallHeaders(memory);
    var batch = new BatchWriter(memory);
    var goal = new Goal("n", new Adornment(new byte[] {Adornment.BOUND}), Evidence.NONE);
    for (int node = sizes.size(10, 60_000); node > 0; node--) {
      var address =
          new ReturnAddress(node, origin.id(), 0, new LongArrayList(), false, false, null);
      CallHeader header = headers.of(CallHeader.Kind.FORWARD, goal, address);
      batch.call(header, origin.id(), callee.peer.id(), 0, Row.of(Value.of(1)));
    }
    return newQueries(callee, terms("dana", 0), batch.finish(), deadline());
  }

  private Volley revokedTokens() {
    int count = sizes.around(2 * Keyring.MOST_MADE, 100_000);
    return new Volley(
        Lane.ACCESS,
        origin.replica(),
        () ->
            HostileKeyringFrames.revokedTokens(origin.name(), folder.credentials().keys(), count));
  }

  /** Very many empty entries, or heavy ones, or rules that no owner could install. */
  private Volley entries() {
    String rules =
        ".decl h(a: int, b: int, c: int, d: text). .index h(b). .index h(c). .index h(d). .index"
            + " h(a, c).";
    int kind = random.nextInt(4);
    int rows = kind == 0 ? 0 : sizes.size(1000, 1_000_000);
    Value text = Value.of("x".repeat(Math.min(8000, sizes.size(1 << 20, 12 << 20) / (rows + 1))));
    var cells = new ByteWriter(1024);
    for (int row = 0; row < rows; row++) {
      cells.putValue(Value.of(row)).putValue(Value.of(1)).putValue(Value.of(1)).putValue(text);
    }
    String source = rules + (kind == 1 ? "p(1,1,1,1,1,1,1,1).".repeat(sizes.size(1, 50_000)) : "");
    return catchingUp(
        catchUp.entries(
            reconciliationId(),
            new ByteWriter(64).putByte(Change.RULES).putString(source).toArray(),
            new Change.Facts(List.of(FactRows.of("h", true, rows, cells))).encode(),
            kind == 0 ? sizes.around(SizeLimits.LIST_ITEMS, SizeLimits.LIST_ITEMS) : 1));
  }

  private Volley checkpoint() {
    return catchingUp(
        random.nextBoolean()
            ? catchUp.checkpoint(reconciliationId(), sizes.size(1, 600), 1 << 20)
            : catchUp.checkpoint(reconciliationId(), sizes.size(1, 200_000), 1));
  }

  private Volley confirmations() {
    return catchingUp(
        catchUp.confirmations(reconciliationId(), sizes.pick(List.of(1L, 4L, 1L << 30))));
  }

  private Volley catchingUp(Supplier<byte[]> frames) {
    return new Volley(Lane.REPLICATION, origin.replica(), frames);
  }

  private long reconciliationId() {
    return random.nextLong() >>> 2 | 1;
  }

  private Volley newQueries(Callee callee, byte[] terms, byte[] batch, int deadline) {
    return queryVolley(callee.node, () -> work(random.nextLong(), terms, deadline, batch));
  }

  private Volley queryVolley(int node, Supplier<Message> messages) {
    return new Volley(Lane.QUERY, node, () -> codec.encode(messages.get()));
  }

  private Message work(long query, byte[] terms, int deadline, byte[] batch) {
    return new Message.Work(
        query,
        Terms.attemptId(query, terms),
        random.nextLong(),
        terms,
        CriticalPath.START,
        deadline,
        batch);
  }

  private byte[] terms(String token, int pins) {
    return terms(route, token, IntStream.range(0, pins));
  }

  private static byte[] terms(Route route, String token, IntStream pins) {
    var pinned = new Int2ObjectOpenHashMap<Pin>();
    pins.forEach(peer -> pinned.put(peer, new Pin.Latest()));
    return new Terms(1, route, token, MOST_DEADLINE_MILLIS, TODAY, pinned, false, true).encode();
  }

  private byte[] report(int consumed, int produced, List<Message.Failure> failures, int batch) {
    return codec.encode(
        new Message.Report(
            random.nextLong(),
            0,
            0,
            0,
            CriticalPath.START,
            new long[consumed],
            nCopies(produced, new Message.Produced(1, 0, 0, 0)),
            new int[consumed],
            List.of(),
            failures,
            0,
            0,
            new byte[batch],
            List.of(),
            Message.PathNotes.NONE,
            List.of(),
            List.of()));
  }

  /** Gives a relation's first columns, and wants the rest. */
  private byte[] call(Callee callee, String relation, int given, int wanted, List<Row> bindings) {
    var columns = new byte[given + wanted];
    Arrays.fill(columns, Adornment.BOUND);
    for (int i = 0; i < wanted; i++) {
      columns[given + i] = (byte) i;
    }
    return call(callee, relation, new Adornment(columns), bindings);
  }

  private byte[] call(Callee callee, String relation, Adornment adornment, List<Row> bindings) {
    MemoryAccount memory = new MemoryBudget(1L << 40).open(new Asker(0, ""));
    var address =
        new ReturnAddress(folder.id(), origin.id(), 0, new LongArrayList(), false, false, null);
    CallHeader header =
        new CallHeaders(memory)
            .of(CallHeader.Kind.CALL, new Goal(relation, adornment, Evidence.NONE), address);
    var batch = new BatchWriter(memory);
    int tag = 0;
    for (Row binding : bindings) {
      batch.call(header, origin.id(), callee.peer.id(), 2L * tag++, binding);
    }
    return batch.finish();
  }

  private Callee callee() {
    return callee(sizes.pick(Target.PEERS));
  }

  private Callee callee(String name) {
    return new Callee(peer(name), route.nodeOf(peer(name)));
  }

  private Peer peer(String name) {
    return requireNonNull(folder.get().peer(Value.of(name)));
  }

  private int deadline() {
    return sizes.size(500, MOST_DEADLINE_MILLIS);
  }

  private static Supplier<byte[]> repeat(byte[] frame) {
    return () -> frame;
  }
}
