package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Disclosures;
import org.peerlog.engine.api.EngineLimits;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Headers;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.engine.wire.Route;
import org.peerlog.engine.wire.Terms;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.compiler.Planner;
import org.peerlog.store.Lookahead;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Value;

/**
 * One attempt of one query at one node, with all the peers that the attempt uses there. Confined to
 * one worker, and never saved: after a fault it is recomputed.
 */
public final class Site {
  private static final int TASK_BYTES = 64;

  final long query;
  final int attempt;
  final int node;
  final Terms terms;
  final Directory directory;
  final Peer origin;
  final EngineLimits limits;
  final MemoryAccount memory;
  final Headers headers = new Headers();
  final Agenda agenda;
  final Waits waits = new Waits();
  final InlineEvaluator spot;
  final Interpreter interpreter;
  final CallRouter router;
  final Outbox outbox;

  /** Only at the origin. */
  @Nullable QueryText queryText;

  /** Only at the origin, and unless its owner asks. */
  @Nullable OwnReads ownReads;

  private final SiteContext context;
  private final byte[] encodedTerms;

  /** Nodes that have sent work, and so have the terms. Kept only if those have pins. */
  private final IntSet informed = new IntOpenHashSet(0);

  private final Int2ObjectMap<PeerContext> visits = new Int2ObjectLinkedOpenHashMap<>(4);
  private final LongSet seen = new LongOpenHashSet(4);
  private final ArrayDeque<Arrival> inbox = new ArrayDeque<>(4);
  private int lastPeer;
  private int lastSender;
  private CriticalPath criticalPath = CriticalPath.START;
  private long vertices;
  private int kinds;
  private long flushAt;
  private long pausedAt = Long.MAX_VALUE;

  /** What is reserved for the tasks on the agenda. */
  private long taskBytes;

  /** Messages whose values may live on in tasks, and so stay reserved until there are none. */
  private long takenBytes;

  record QueryText(Planner planner, boolean isOwners) {}

  private record Arrival(int sender, Message.Ledgered message, long at) {}

  /**
   * @param memory for all that the site holds; the caller closes it
   * @param id fresh and random
   * @throws MalformedException if the origin is not in the directory
   */
  public Site(
      SiteContext context,
      Lookahead lookahead,
      Message.Opening first,
      Terms terms,
      MemoryAccount memory,
      long id) {
    this.memory = memory;
    agenda = new Agenda(lookahead, memory);
    this.context = context;
    query = first.query();
    attempt = first.attempt();
    node = context.node();
    limits = context.limits();
    encodedTerms = first.terms();
    this.terms = terms;
    directory = context.directory().get();
    Route route = terms.route();
    if (!(directory.peer(route.originPeer()) instanceof Peer known
        && known.livesOn(route.originNode()))) {
      throw new MalformedException("a query from a peer that is not in the directory");
    }
    origin = known;
    lastPeer = origin.id();
    lastSender = node;
    spot = new InlineEvaluator(agenda, limits.spotFuel());
    interpreter = new Interpreter(agenda, spot);
    router = new CallRouter(this, id);
    outbox = new Outbox(this, id);
    flushAt = limits.flushFuel();
  }

  /** Makes this the origin's site, which evaluates the query's own text. */
  public void ask(Question question) {
    agenda.add(
        0,
        () -> {
          PeerContext visit = visit(origin.id(), 0);
          if (visit != null) {
            boolean isOwner = question.asker().isOwner();
            Planner planner =
                visit.planner.forQuery(
                    question.query(),
                    visit.snapshot.currentProgram(),
                    relation -> isOwner || visit.refusal(relation, origin) == null);
            queryText = new QueryText(planner, isOwner);
            ownReads = isOwner ? null : new OwnReads();
            interpreter.start(
                new Subgoal.Root(
                    visit.table(
                        planner.plan(
                            question.query(),
                            question.wantsProof() ? Evidence.DIRECT : Evidence.NONE),
                        LongList.of())),
                Value.NONE);
          }
        });
  }

  /** Too late for a peer that has been visited. */
  public void pin(List<Message.Version> versions) {
    for (Message.Version each : versions) {
      if (directory.peer(each.peer()) != null) {
        terms.pins().put(each.peer(), new Pin.Served(each.version()));
      }
    }
  }

  /** Queues a message, unless it is a duplicate. */
  public void receive(int sender, Message.Ledgered message, long now) {
    if (!terms.pins().isEmpty()) {
      informed.add(sender);
    }
    if (seen.add(message.id())) {
      memory.reserve(bytesOf(message));
      inbox.add(new Arrival(sender, message, now));
    }
  }

  /**
   * Many sites are at work side by side, so what this one sends next is best sorted by the origin.
   */
  public void joinWideRound() {
    outbox.joinWideRound();
  }

  public boolean hasWork() {
    return !inbox.isEmpty() || !agenda.isEmpty();
  }

  /**
   * Works for one slice. Sends only when the work is done or much has gathered, so batches grow by
   * themselves under load.
   *
   * @throws TroubleException if the attempt can't go on
   */
  public void work(MessageSink post, long now, long millisLeft) {
    if (now > pausedAt) {
      criticalPath = criticalPath.after(now - pausedAt);
    }
    pausedAt = Long.MAX_VALUE;
    agenda.refuel(limits.sliceFuel());
    // Messages first: a release or an answer must not wait behind a recursion that never ends.
    do {
      if (inbox.poll() instanceof Arrival arrival) {
        take(arrival, now);
      } else if (!agenda.isEmpty()) {
        runNextTask();
      }
    } while (hasWork() && agenda.hasFuel());
    settleMemory();
    if (!hasWork() || agenda.spent() >= flushAt) {
      flushAt = agenda.spent() + limits.flushFuel();
      outbox.flush(post, criticalPath, millisLeft);
    }
  }

  /** A slice has ended with work left, so the time until the next counts as queueing. */
  public void pause(long now) {
    pausedAt = now;
  }

  public int originNode() {
    return terms.route().originNode();
  }

  public IntSet usedLinks() {
    return outbox.usedLinks();
  }

  public long fuelSpent() {
    return agenda.spent();
  }

  /** The peer to name if this site is late, too big or broken. */
  public int busiestPeer() {
    return lastPeer;
  }

  /** Tells each peer's owner what this attempt took. */
  public void close() {
    for (PeerContext visit : visits.values()) {
      visit.forEachTable(
          table -> {
            if (table.bindingsFromOthers > 0 || table.tuplesToOthers > 0) {
              disclose(
                  visit.peer,
                  table.plan.goal().relation(),
                  table.bindingsFromOthers,
                  table.tuplesToOthers);
            }
          });
    }
    if (ownReads != null) {
      ownReads.forEach(
          (relation, count) -> disclose(origin, relation, count.bindings, count.tuples));
    }
  }

  private void disclose(Peer peer, String relation, long bindings, long tuples) {
    context
        .disclosures()
        .record(
            new Disclosures.Disclosure(
                query, peer, origin, terms.asker(), relation, bindings, tuples));
  }

  /**
   * Pins the peer's version, if this is the first call to reach it. Null if the version asked for
   * is gone.
   */
  @Nullable PeerContext visit(int peerId, int level) {
    lastPeer = peerId;
    PeerContext visit = visits.get(peerId);
    if (visit != null) {
      return visit;
    }
    Peer peer = directory.peer(peerId);
    if (peer == null) {
      throw new FaultException(Message.Fault.Cause.COPY_UNAVAILABLE, peerId);
    }
    switch (context.snapshots().open(peer, terms.pinOf(peer))) {
      case Reading.Ready(Snapshot snapshot) -> {
        Planner planner = context.planners().apply(snapshot.program());
        visit =
            new PeerContext(
                this, peer, snapshot, terms.asWritten() ? planner.asWritten() : planner);
        visits.put(peerId, visit);
      }
      case Reading.VersionGone(String detail) ->
          outbox.fail(
              level, new Missing(peer.name().toString(), Missing.Reason.VERSION_GONE, detail));
      case Reading.Unavailable _ ->
          throw new FaultException(Message.Fault.Cause.COPY_UNAVAILABLE, peerId);
    }
    return visit;
  }

  byte[] termsFor(int other) {
    return informed.contains(other) ? Terms.KNOWN : encodedTerms;
  }

  /** An odd tag that no other site will make. */
  long nextVertex() {
    return (vertices++ * (Codec.MAX_NODE + 1) + node) * 2 + 1;
  }

  /** A kind of row that is new to the agenda's dedup set. */
  int nextKind() {
    return kinds++;
  }

  /** Stops as soon as may be, and sends what there is. */
  void endSlice() {
    agenda.refuel(0);
    flushAt = 0;
  }

  FaultException tooBig() {
    return new FaultException(Message.Fault.Cause.TOO_BIG, lastPeer);
  }

  /** A call's return address and tag may lead back here, and are only checked when answered. */
  private void runNextTask() {
    try {
      agenda.runNext();
    } catch (MalformedException e) {
      if (lastSender == node) {
        throw e;
      }
      throw new FaultException(Message.Fault.Cause.LINK_LOST, lastSender);
    }
  }

  private void settleMemory() {
    long needed = (long) TASK_BYTES * agenda.size();
    memory.resize(taskBytes, needed);
    taskBytes = needed;
    if (agenda.isEmpty()) {
      memory.release(takenBytes);
      takenBytes = 0;
    }
  }

  private static int bytesOf(Message.Ledgered message) {
    return TASK_BYTES + (message instanceof Message.Work work ? work.batch().length : 0);
  }

  private void take(Arrival arrival, long now) {
    if (arrival.sender != node) {
      lastSender = arrival.sender;
    }
    takenBytes += bytesOf(arrival.message);
    outbox.consume(arrival.message.id());

    agenda.spend(1);
    try {
      switch (arrival.message) {
        case Message.Work work -> {
          criticalPath = criticalPath.longest(work.criticalPath().next(now - arrival.at));
          router.receive(arrival.sender, work.batch());
        }
        case Message.Release release -> waits.release(release.level(), release.throughReport());
      }
    } catch (MalformedException _) {
      throw new FaultException(Message.Fault.Cause.LINK_LOST, arrival.sender);
    }
  }
}
