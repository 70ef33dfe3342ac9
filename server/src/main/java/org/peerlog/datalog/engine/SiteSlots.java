package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.schedule.Scheduler;
import org.peerlog.datalog.engine.schedule.TimerQueue;
import org.peerlog.datalog.engine.site.FirstVersions;
import org.peerlog.datalog.engine.site.Site;
import org.peerlog.datalog.engine.site.SiteContext;
import org.peerlog.datalog.engine.site.SiteOpening;
import org.peerlog.datalog.engine.site.VisitServer;
import org.peerlog.datalog.engine.table.Tags;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.MessageSink;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.SecretSeed;

/**
 * Opens, finds and closes the sites of all the queries that pass through one engine.
 *
 * <p>Invariant: a site is found by its attempt's id, which fixes its terms, and only the origin
 * that those terms name can finish it. So it does not matter whose message reaches this node first.
 *
 * <p>A site lives on a lease, which only that origin can renew. A site whose lease runs out has
 * failed like any other: it drops its tables and says so, and an origin that was only slow starts
 * another attempt.
 */
final class SiteSlots {
  /** How long a site outlives its query's deadline, so that the origin, not the site, decides. */
  static final long GRACE_MILLIS = 2000;

  /** No client can ask for a later deadline. */
  static final long LONGEST_MILLIS = 24 * 3_600_000;

  /** What an idle site takes, besides its slot and its terms. */
  private static final long SITE_BYTES = 3072;

  private static final long SLOT_BYTES = 1024;

  private static final long CONFIRMATION_BYTES = 256;

  // For all senders together. Beyond these the oldest is forgotten, which changes no answer: a site
  // that opens again has a new id, and an origin does not mistake it for the old one.
  static final int MOST_FAILED_SITES = 1024;
  static final int MOST_TOMBSTONES = 16_384;

  final SiteLeases leases;
  final KeptVersions keptVersions;
  final ReplicaReads replicaReads;

  private final SiteContext context;
  private final EngineHost host;
  private final MessageSink sink;
  private final TimerQueue timers;
  private final Finisher finisher;
  private final Function<SiteSlot, Scheduler.Task> taskOf;
  private final Accounts accounts;
  private final Workspace workspace;
  private final Tags tags;
  private final Scheduler scheduler;

  /** By {@link #keyOf} their attempts. */
  private final Long2ObjectMap<SiteSlot> slots = new Long2ObjectLinkedOpenHashMap<>();

  /** The slots whose sites have given up, oldest first. */
  private final SequencedSet<SiteSlot> failed = new LinkedHashSet<>();

  /** By {@link #keyOf} their queries, the last that each has visited. */
  private final Long2ObjectMap<SiteSlot> visited = new Long2ObjectOpenHashMap<>();

  private int idleSlots;

  private final FinishedAttempts finished = new FinishedAttempts(MOST_TOMBSTONES);

  /** Tells a node that an attempt which was coordinated here is over. */
  interface Finisher {
    void finishAt(int node, long query, long attempt);
  }

  SiteSlots(
      SiteContext context,
      EngineHost host,
      MessageSink sink,
      TimerQueue timers,
      Scheduler scheduler,
      Function<SiteSlot, Scheduler.Task> taskOf,
      Accounts accounts,
      Finisher finisher) {
    this.accounts = accounts;
    this.finisher = finisher;
    this.keptVersions =
        new KeptVersions(
            context.snapshots(),
            accounts,
            timers,
            host::nowMillis,
            () -> context.directory().get().nodes().size(),
            (node, query, attempt) -> sink.send(node, new Message.LeaseDue(query, attempt, 0)));
    this.replicaReads = new ReplicaReads(context.snapshots(), host, timers);
    this.context = context;
    this.host = host;
    this.sink = sink;
    this.taskOf = taskOf;
    this.timers = timers;
    this.leases =
        new SiteLeases(
            slots.values(),
            host,
            sink,
            timers,
            slot -> giveUp(slot, new FaultCause.LinkLost(slot.originNode)),
            this::remove);
    this.scheduler = scheduler;
    this.workspace = new Workspace(context.expansions());
    this.tags = new Tags(host.randomLong(), host.randomLong());
  }

  Collection<SiteSlot> all() {
    return slots.values();
  }

  @Nullable SiteSlot ofAttempt(long attempt) {
    return slots.get(keyOf(attempt));
  }

  /**
   * A reply to that origin may have been lost, or its word that a query is over. It repeats that to
   * any node which speaks of an attempt that has ended.
   */
  void restored(int node) {
    failed.stream().filter(slot -> slot.originNode == node).forEach(this::reportFault);
    keptVersions
        .lastAttemptsByQuery(node)
        .forEach(
            (query, attempt) ->
                sink.send(node, new Message.Fault(query, attempt, new FaultCause.LinkLost(node))));
  }

  @Nullable SiteSlot find(Message message) {
    SiteSlot slot = slots.get(keyOf(message.attempt()));
    return slot != null && slot.query == message.query() ? slot : null;
  }

  @Nullable SiteSlot find(int origin, Message message) {
    return find(message) instanceof SiteSlot slot && slot.originNode == origin ? slot : null;
  }

  /** As {@link #findOrOpen}, and with a site if the sender may open one. */
  @Nullable SiteSlot findOrOpenSite(int sender, Message.Opening message) {
    SiteSlot slot = findOrOpen(sender, message);
    if (slot != null && (sender == slot.originNode || message instanceof Message.Work)) {
      openSite(slot);
    }
    return slot;
  }

  /** Does nothing if the slot has one, or a fault. */
  void openSite(SiteSlot slot) {
    if (slot.site == null && slot.opening instanceof SiteOpening opening) {
      try {
        requireNonNull(slot.memory).reserve(SITE_BYTES);
        slot.site = new Site(opening, tags, host.randomLong());
        noteIfIdle(slot);
      } catch (MemoryLimitException e) {
        giveUp(slot, causeOf(e, slot.asker.member()));
      }
    }
  }

  /** Queues a visit from the slot's origin, or else repeats its fault. */
  void visit(SiteSlot slot, Visit visit) {
    if (!(slot.opening instanceof SiteOpening opening)) {
      reportFault(slot);
      return;
    }
    if (visited.put(keyOf(slot.query), slot) instanceof SiteSlot earlier
        && earlier.originNode == slot.originNode
        && earlier.fault != null) {
      remove(earlier);
    }
    try {
      if (slot.visits == null) {
        slot.visits = new VisitServer(opening, host::randomLong);
      }
      slot.visits.receive(visit);
    } catch (MemoryLimitException e) {
      giveUp(slot, causeOf(e, slot.largestPeer()));
      return;
    }
    slot.wasVisited = true;
    noteIfIdle(slot);
    if (slot.hasWork()) {
      if (visit.isLong()) {
        slot.turns.giveWay();
      }
      slot.turns.extendPath(visit.criticalPath());
      slot.turns.ready();
    }
  }

  void noteIfIdle(SiteSlot slot) {
    boolean isIdle = slot.site == null && slot.visits != null && !slot.visits.hasWork();
    idleSlots += (isIdle ? 1 : 0) - (slot.isIdle ? 1 : 0);
    slot.isIdle = isIdle;
  }

  /** But for those that only remember their last visit. */
  int size() {
    return slots.size() - idleSlots;
  }

  /** Null if that attempt is over, or can't have a place here, which the origin will hear of. */
  @Nullable SiteSlot findOrOpen(int sender, Message.Opening message) {
    if (slots.containsKey(keyOf(message.attempt())) || message.terms().length == 0) {
      return find(message);
    }
    if (message.terms().length > Terms.mostBytes(context.directory().get())) {
      // If they are honest, then they come from a much larger directory than this node's.
      sink.send(sender, originUnknown(message));
      return null;
    }
    if (message.attempt() != Terms.attemptId(message.query(), message.terms())) {
      throw new MalformedException("terms that are not those of their attempt");
    }
    return open(sender, message);
  }

  /** The slot has a fault if there is no memory. */
  @Nullable SiteSlot open(int sender, Message.Opening first) {
    Terms terms = Terms.decode(first.terms());
    Route route = terms.route();
    if (sender != route.originNode() && !(first instanceof Message.Work)) {
      return null; // Only work is passed from site to site, and it is reported to the origin.
    }
    if (route.originNode() == context.node() && sender != context.node()) {
      return null; // What a site here sent on would pass for this node's word that it is the
      // origin.
    }
    if (finished.contains(keyOf(first.attempt()), route.originNode(), host.nowMillis())) {
      return null;
    }
    if (!(context.directory().get().peer(route.originPeer()) instanceof Peer origin
        && origin.livesOn(route.originNode())
        && terms.offCopiesDigest() == context.directory().get().offCopiesDigest())) {
      Message.Fault fault = originUnknown(first);
      host.gaveUp(route.originNode(), fault);
      sink.send(sender, fault);
      return null;
    }

    long deadline = host.nowMillis() + Math.min(first.millisLeft(), LONGEST_MILLIS);
    var asker = new Asker(origin.id(), terms.token());
    long askedAt = deadline - terms.allowedMillis();
    var slot =
        new SiteSlot(
            first,
            route.originNode(),
            asker,
            deadline,
            each -> scheduler.add(taskOf.apply(each), first.query(), asker, askedAt, deadline));
    slot.createdAt = host.nowMillis();
    slot.memory = accounts.open(slot.query, asker, loss -> outOfMemory(slot, loss));
    slot.memory.allowedFor(terms.allowedMillis());
    if (sender != context.node()) {
      slot.memory.causedBy(sender, slot.originNode);
    }
    if (slot.originNode == context.node()) {
      slot.memory.allowPaging(); // Other members' queries must not fill this node's disk.
    }
    leases.startTicking();
    slot.expiry = timers.newTimer(() -> remove(slot));
    slot.expiry.runNoLaterThan(deadline + GRACE_MILLIS);
    slots.put(keyOf(first.attempt()), slot);
    try {
      // Otherwise each site of a flood would displace an older one, and keep the collector busy.
      // This node's own queries were admitted, and may hold that memory until they can go on.
      if (slot.originNode != context.node() && slot.memory.shouldHoldBack()) {
        throw MemoryLimitException.nodeIsFull();
      }
      slot.memory.reserve(SLOT_BYTES + SiteOpening.DECODED_EXPANSION * first.terms().length);
      slot.kept = keptVersions.join(slot.query, slot.originNode, sender);
      if (sender != context.node()) {
        slot.kept.sender = sender;
      }
      FirstVersions versions = slot.kept.versions;
      slot.memory.reserve(versions.memoryBytes());
      slot.opening = new SiteOpening(context, first, terms, versions, workspace, slot.memory);
      confirmReplicas(slot, versions, terms);
    } catch (MemoryLimitException e) {
      giveUp(slot, causeOf(e, origin.id()));
    }
    return slot;
  }

  void finish(int sender, Message.Finish finish) {
    if (!finish.mayRetry()) {
      queryEnded(sender, finish.query());
    }
    if (find(sender, finish) instanceof SiteSlot slot) {
      remove(slot);
    }
    finished.add(keyOf(finish.attempt()), sender, host.nowMillis());
  }

  /** It counts only if the sender is the query's origin. */
  void queryEnded(int sender, long query) {
    keptVersions.queryEnded(query, sender);
    replicaReads.queryEnded(query, sender);
    if (visited.get(keyOf(query)) instanceof SiteSlot slot && slot.originNode == sender) {
      remove(slot);
      finished.add(keyOf(slot.attempt), sender, host.nowMillis());
    }
  }

  private void remove(SiteSlot slot) {
    visited.remove(keyOf(slot.query), slot);
    slots.remove(keyOf(slot.attempt));
    failed.remove(slot);
    requireNonNull(slot.expiry).cancel();
    if (slot.reminder != null) {
      slot.reminder.cancel();
    }
    if (slots.isEmpty()) {
      leases.stopTicking();
    }
    close(slot);
  }

  void outOfMemory(SiteSlot slot, MemoryLimitException loss) {
    if (slot.isIdle) {
      remove(slot);
    } else if (slot.opening != null) {
      giveUp(slot, causeOf(loss, slot.largestPeer()));
    }
  }

  void giveUp(SiteSlot slot, FaultCause cause) {
    close(slot);
    slot.fault = new Message.Fault(slot.query, slot.attempt, cause);
    host.gaveUp(slot.originNode, slot.fault);
    if (cause instanceof FaultCause.CopyUnavailable(int peer)) {
      reportOtherCopies(slot, peer);
    }
    reportFault(slot);
    if (failed.add(slot) && failed.size() > MOST_FAILED_SITES) {
      remove(failed.getFirst());
    }
  }

  void reportFault(SiteSlot slot) {
    if (slot.fault != null) {
      sink.send(slot.originNode, slot.fault);
    }
  }

  int failedSize() {
    return failed.size();
  }

  private static long keyOf(long attempt) {
    return SecretSeed.scramble(attempt);
  }

  /**
   * The site waits for the skippable copies that its route uses, which is seldom any. That can take
   * seconds while a link fails, and a query may need only its own peer. So the origin's site begins
   * at once, and the query starts again if it reaches such a copy too soon.
   */
  private void confirmReplicas(SiteSlot slot, FirstVersions versions, Terms terms) {
    Route route = terms.route();
    List<Peer> due = new ArrayList<>(0);
    for (Peer peer : context.snapshots().skippablePeers()) {
      if (peer.id() == route.originPeer() && route.originNode() == context.node()) {
        versions.noteConfirmed(peer); // The request has waited for that.
      } else if (route.nodeOf(peer) == context.node() && !versions.mayRead(peer)) {
        due.add(peer);
      }
    }
    if (!due.isEmpty()) {
      requireNonNull(slot.memory).reserve(CONFIRMATION_BYTES * due.size());
      slot.awaitsReplicas = route.originNode() != context.node() || terms.isRetry();
      versions.noteConfirming(slot.awaitsReplicas ? List.of() : due);
      replicaReads.confirm(
          due,
          confirmed -> {
            confirmed.forEach(versions::noteConfirmed);
            versions.noteConfirming(List.of());
            slot.awaitsReplicas = false;
            if (slot.hasWork()) {
              slot.turns.ready();
            }
          });
    }
  }

  private Message.Fault originUnknown(Message first) {
    return new Message.Fault(
        first.query(), first.attempt(), new FaultCause.OriginUnknown(context.node()));
  }

  /** The coordinator may not know of a node whose report is still waiting, so it is told here. */
  private void close(SiteSlot slot) {
    for (int node : slot.turns.deferredSenders()) {
      finisher.finishAt(node, slot.query, slot.attempt);
    }
    slot.closeSite();
    noteIfIdle(slot);
    if (slot.kept != null) {
      keptVersions.leave(
          slot.kept, slot.attempt, slot.asker, slot.deadline + GRACE_MILLIS, host.nowMillis());
      slot.kept = null;
    }
    slot.turns.close();
  }

  private static FaultCause causeOf(MemoryLimitException loss, int peer) {
    return loss.isTooLargeAlone() ? new FaultCause.TooBig(peer) : new FaultCause.NodeFull(peer);
  }

  private void reportOtherCopies(SiteSlot slot, int unavailable) {
    List<Integer> others =
        context.directory().get().peers().stream()
            .filter(peer -> peer.livesOn(context.node()) && peer.id() != unavailable)
            .filter(
                peer ->
                    context.snapshots().open(peer, new Pin.Latest()) instanceof Reading.Unavailable)
            .map(Peer::id)
            .toList();
    if (!others.isEmpty()) {
      sink.send(slot.originNode, new Message.NotServing(slot.query, slot.attempt, others));
    }
  }
}
