package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.membership.SimulatedOwner;
import org.peerlog.peer.trust.SimulatedWrapping;

/**
 * One peer with two or three copies among five nodes, and the links between those. Its driver
 * chooses the order of events. Every read is held to the writes acknowledged before it began.
 */
final class PlacedPeer {
  static final int NODES = 5;

  /** A replica is left out once it is a few writes behind the other. */
  private static final ReplicationLimits LIMITS = new ReplicationLimits(8, 2, 24, 100, 2, 30);

  /** One direction. */
  final class Link {
    final int from;
    final int to;
    final Queue<byte[]> frames = new ArrayDeque<>();
    boolean isCut;
    boolean isStalled;
    private boolean owesLoss;
    private boolean owesRestoration;

    Link(int from, int to) {
      this.from = from;
      this.to = to;
    }

    void drop() {
      frames.clear();
      owesLoss = true;
    }

    /** Returns whether anything happened. */
    boolean step() {
      boolean isOpen = !isCut && isRunning(to);
      if (isStalled) {
        return false;
      } else if (owesLoss) {
        owesLoss = false;
        owesRestoration = true;
        frames.clear();
        node(from).readEvent(index -> index.lost(to));
        act(from, copy -> copy.lost(to));
      } else if (owesRestoration && isOpen) {
        owesRestoration = false;
        act(from, copy -> copy.restored(to));
      } else if (frames.isEmpty()) {
        return false;
      } else if (isOpen) {
        deliver(frames.remove());
      } else {
        drop();
      }
      return true;
    }

    private void deliver(byte[] frame) {
      SimulatedNode node = node(to);
      if (node.isUp() && FrameHeaders.isOfReadIndex(frame)) {
        if (node.assignment.isOtherCopy(from)) {
          node.readEvent(index -> index.received(from, frame));
        }
      } else if (node.isUp()) {
        act(to, copy -> copy.received(from, frame));
      } else if (RollAnswer.of(processes[to], node.store(), closedServing[to])
              .replyTo(frame, rosters.get(editions[to]).stamp(), node.key)
          instanceof byte[] reply) {
        link(to, from).frames.add(reply);
      }
    }
  }

  final List<SimulatedNode> nodes = new ArrayList<>();
  final List<Link> links = new ArrayList<>();

  /** Whether events may pile up before a flush, as they do in a mailbox. */
  boolean batchesEvents;

  /** What the next placements say. */
  @Nullable LogPlace goOnFrom;

  long acknowledged;
  int confirmedAtReplicas;

  private final SplittableRandom random;
  private final Witness witness = new Witness();
  private final List<List<Integer>> placements = new ArrayList<>();
  private final List<Roster> rosters = new ArrayList<>();
  private final int[] editions = new int[NODES];
  private final long[] processes = new long[NODES];
  private final boolean[] running = new boolean[NODES];
  private final boolean[] closedServing = new boolean[NODES];
  private final Map<OpenQuery, Long> acknowledgedAtStart = new HashMap<>();
  private long forgottenBefore;
  private int writes;
  private final List<@Nullable CodeKeys> codeKeys = new ArrayList<>();
  private @Nullable SimulatedOwner owner;

  PlacedPeer(SplittableRandom random, int logEntries, List<Integer> placement) {
    this(random, logEntries, placement, true);
  }

  /**
   * @param hasKeys otherwise the placements hand out none, until the owner changes
   */
  PlacedPeer(SplittableRandom random, int logEntries, List<Integer> placement, boolean hasKeys) {
    this.random = random;
    if (hasKeys) {
      changeOwner();
    }
    var clock = new AtomicLong();
    for (int id = 0; id < NODES; id++) {
      int from = id;
      nodes.add(new SimulatedNode(CopyRole.REPLICA, id, LIMITS, logEntries, random, clock));
      node(id).toOthers = (to, frame) -> link(from, to).frames.add(frame);
      node(id).hasOneLink = false;
      for (int to = 0; to < NODES; to++) {
        links.add(new Link(id, to));
      }
    }
    place(placement, false);
  }

  SimulatedNode node(int id) {
    return nodes.get(id);
  }

  Link link(int from, int to) {
    return links.get(from * NODES + to);
  }

  /** The latest, with the primary first. */
  List<Integer> placement() {
    return placements.getLast();
  }

  /** The next placement is from a new folder. */
  void changeOwner() {
    String key = "owner" + placements.size();
    owner = new SimulatedOwner(key, (node, name) -> SimulatedWrapping.wrap(key, node, name));
  }

  /** No node has it yet, but for those that the owner calls off. */
  void place(List<Integer> next, boolean othersAreOff) {
    Status primary = placements.isEmpty() ? null : node(placement().getFirst()).status();
    placements.add(next);
    List<String> keys = next.stream().map(id -> node(id).key).toList();
    codeKeys.add(owner == null ? null : owner.sign(keys, placements.size(), primary));
    rosters.add(new Roster(placements.size(), placements.size(), keys, othersAreOff, goOnFrom));
    for (int id = 0; id < NODES; id++) {
      if (othersAreOff && !next.contains(id)) {
        kill(id);
        install(id);
      }
    }
  }

  void install(int id) {
    boolean wasRunning = isRunning(id);
    if (editions[id] < placements.size() - 1) {
      editions[id] = placements.size() - 1;
      running[id] = wasRunning;
      if (wasRunning) {
        follow(id);
      }
    }
  }

  boolean isRunning(int id) {
    return running[id] && (node(id).isUp() || !placements.get(editions[id]).contains(id));
  }

  /** Its links break, which the other ends hear of in their own time. */
  void kill(int id) {
    running[id] = false;
    node(id).crash();
    node(id).readers = List.of();
    for (int other = 0; other < NODES; other++) {
      link(other, id).drop();
    }
  }

  /** As a signal stops it. */
  void stop(int id) {
    node(id).stop();
    kill(id);
  }

  void start(int id) {
    if (!isRunning(id)) {
      kill(id);
      running[id] = true;
      closedServing[id] = false;
      processes[id]++;
      follow(id);
    }
  }

  private void follow(int id) {
    SimulatedNode node = node(id);
    List<Integer> holders = placements.get(editions[id]);
    if (!holders.contains(id)) {
      if (node.isUp()) {
        closedServing[id] = node.status().serving();
        node.event(Replicator::retire);
        node.event(copy -> copy.close("the copy has left its node"));
        closedServing[id] &= node.isUp();
        node.crash();
      }
      return;
    }
    var next =
        new Assignment(
            id,
            holders.stream()
                .filter(other -> other != id)
                .map(other -> new Assignment.Other(other, node(other).key))
                .toList(),
            new Moves(editions[id] + 1L, 0, List.of(), codeKeys.get(editions[id]))
                .withHistory(rosters.subList(0, editions[id] + 1)),
            key ->
                IntStream.range(0, NODES)
                    .filter(other -> node(other).key.equals(key))
                    .findAny()
                    .orElse(id),
            other -> "n" + other);
    CopyRole role = holders.getFirst() == id ? CopyRole.PRIMARY : CopyRole.REPLICA;
    if (node.isUp()) {
      node.assume(role, next);
      node.flush();
    } else {
      node.role = role;
      node.assignment = next;
      node.readers = List.of();
      node.start();
    }
  }

  void act(int id, Consumer<Replicator> event) {
    node(id).event(event);
    if (!batchesEvents || random.nextInt(3) > 0) {
      flush(id);
    }
  }

  void flush(int id) {
    node(id)
        .event(
            copy -> {
              while (copy.flush()) {}
            });
  }

  /** No time passes. */
  void deliverAll() {
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      for (Link link : links) {
        hasMoved |= link.step();
      }
    }
  }

  void tick(int id) {
    node(id).readEvent(ReadIndex::tick);
    act(id, Replicator::tick);
  }

  void pass(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      for (int id = 0; id < NODES; id++) {
        tick(id);
      }
      deliverAll();
    }
  }

  /** Ends every fault, and returns whether the copies come into step by themselves. */
  boolean heal() {
    batchesEvents = false;
    for (Link link : links) {
      link.isCut = false;
      link.isStalled = false;
    }
    for (int id = 0; id < NODES; id++) {
      install(id);
      start(id);
    }
    pass(1);
    for (int tick = 0; tick < 2000 && !isInStep(); tick++) {
      pass(1);
    }
    return isInStep();
  }

  boolean isInStep() {
    return placement().stream()
        .allMatch(id -> editions[id] == placements.size() - 1 && node(id).status().paired());
  }

  /** Both ways, between this node and every other. */
  List<Link> linksOf(int id) {
    return links.stream().filter(link -> link.from == id || link.to == id).toList();
  }

  /**
   * @param parts 0 for a small write
   */
  CompletableFuture<Long> write(int id, int parts) {
    String name = "w" + ++writes;
    Write write =
        parts == 0
            ? SimulatedStore.write(name)
            : SimulatedStore.largeWrite(name, parts, OptionalLong.empty());
    var outcome = new CompletableFuture<Long>();
    Receipt receipt =
        receipt(
            outcome,
            version -> {
              String logged = parts == 0 ? name : name + "/" + parts;
              witness.acknowledged(version, logged, node(id).disk().content());
              acknowledged = Math.max(acknowledged, version);
            });
    act(id, copy -> copy.write(write, receipt));
    return outcome;
  }

  CompletableFuture<Long> forget(int id, long before) {
    var outcome = new CompletableFuture<Long>();
    Receipt receipt = receipt(outcome, _ -> forgottenBefore = Math.max(forgottenBefore, before));
    act(id, copy -> copy.forget(before, receipt));
    return outcome;
  }

  private static Receipt receipt(CompletableFuture<Long> outcome, LongConsumer judge) {
    return new Receipt() {
      @Override
      public void acknowledged(long version) {
        judge.accept(version);
        outcome.complete(version);
      }

      @Override
      public void failed(RuntimeException reason) {
        outcome.completeExceptionally(reason);
      }
    };
  }

  /** As a node reads. Completes with whether the copy answered. */
  CompletableFuture<Boolean> read(int id) {
    var outcome = new CompletableFuture<Boolean>();
    long atLeast = acknowledged;
    long goneBefore = forgottenBefore;
    long seen = witness.newestSeen();
    Consumer<Boolean> read =
        mayRead -> outcome.complete(mayRead && judgeRead(node(id), atLeast, goneBefore, seen));
    if (node(id).status().isSkippable()) {
      node(id).readEvent(index -> index.add(read));
    } else {
      read.accept(true);
    }
    return outcome;
  }

  private boolean judgeRead(SimulatedNode node, long atLeast, long goneBefore, long seen) {
    if (!(node.open(new Pin.Latest()) instanceof Reading.Ready(SimulatedStore.View view))) {
      return false;
    }
    check(view.version() >= atLeast, "read %d after %d was acknowledged", view.version(), atLeast);
    witness.saw(view.content());
    check(
        goneBefore == 0 || !(node.open(new Pin.AsOf(goneBefore - 1)) instanceof Reading.Ready),
        "a version before %d can be read, though it was forgotten",
        goneBefore);
    check(
        seen < node.store().forgotten().before()
            || !(node.open(new Pin.AsOf(seen)) instanceof Reading.VersionGone),
        "version %d is said not to exist, though it was read",
        seen);
    confirmedAtReplicas += node.status().isSkippable() ? 1 : 0;
    var query = new OpenQuery(acknowledgedAtStart.size(), 0, 0);
    acknowledgedAtStart.put(query, atLeast);
    node.readers = List.of(query);
    return true;
  }

  /** A retry reads the version that is kept for its query. */
  void checkKeptVersions() {
    for (SimulatedNode node : nodes) {
      node.keptVersions.forEach(
          (query, version) ->
              check(
                  version >= acknowledgedAtStart.getOrDefault(query, 0L),
                  "version %d is kept for a query that began after a later write",
                  version));
    }
  }
}
