package org.peerlog.engine;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.evaluation.Workspace;
import org.peerlog.engine.origin.NodeHealth;
import org.peerlog.engine.schedule.Scheduler;
import org.peerlog.engine.schedule.TimerQueue;
import org.peerlog.engine.site.FirstVersions;
import org.peerlog.engine.site.Site;
import org.peerlog.engine.site.SiteContext;
import org.peerlog.engine.site.SiteOpening;
import org.peerlog.engine.table.Tags;
import org.peerlog.engine.table.WalkStart;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.FaultCause;
import org.peerlog.engine.wire.FaultException;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.engine.wire.Route;
import org.peerlog.engine.wire.Terms;
import org.peerlog.fairness.Asker;
import org.peerlog.memory.Fuel;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.value.MalformedException;
import org.peerlog.value.SecretSeed;

/**
 * Opens and closes the sites of all the queries that pass through one engine, and gives them their
 * messages. The {@link Scheduler} decides when each works.
 *
 * <p>Invariant: a site is found by its attempt's id, which fixes its terms, and only the origin
 * that those terms name can finish it. So it does not matter whose message reaches this node first.
 *
 * <p>A site lives on a lease, which only that origin can renew. A site whose lease runs out has
 * failed like any other: it drops its tables and says so, and an origin that was only slow starts
 * another attempt.
 */
final class Sites {
  /** How long a site outlives its query's deadline, so that the origin, not the site, decides. */
  private static final long GRACE_MILLIS = 2000;

  /** A site that has had only pins sends no report, so after this long it speaks up by itself. */
  private static final int UNUSED_MILLIS = 500;

  /** Anybody may have named its origin, so a site that is sent this much first asks at once. */
  private static final long LARGE_UNCONFIRMED_BYTES = 1 << 20;

  /** No client can ask for a later deadline. */
  private static final long LONGEST_MILLIS = 24 * 3_600_000;

  /** Terms are kept both as they came and decoded. */
  private static final long TERMS_EXPANSION = 16;

  /** A site that has sent no more is not held back, since others have congested the link. */
  private static final long FEW_BYTES = 128 << 10;

  /** What an idle site takes, besides its terms. */
  private static final long SITE_BYTES = 4096;

  private static final long CONFIRMATION_BYTES = 256;

  // For all senders together. Beyond these the oldest is forgotten, which changes no answer: a site
  // that opens again has a new id, and an origin does not mistake it for the old one.
  static final int MOST_FAILED_SITES = 1024;
  static final int MOST_TOMBSTONES = 16_384;

  private final SiteContext context;
  private final EngineHost host;
  private final MessageSink sink;
  private final NodeHealth health;
  private final TimerQueue timers;
  private final SiteLeases leases;
  private final Accounts accounts;
  private final Finisher finisher;
  private final KeptVersions keptVersions;
  private final ReplicaReads replicaReads;
  private final Workspace workspace;
  private final Tags tags;
  private final Scheduler scheduler;

  /** By {@link #keyOf} their attempts. */
  private final Long2ObjectMap<SiteSlot> slots = new Long2ObjectLinkedOpenHashMap<>();

  /** The slots whose sites have given up, oldest first. */
  private final SequencedSet<SiteSlot> failed = new LinkedHashSet<>();

  private final FinishedAttempts finished = new FinishedAttempts(MOST_TOMBSTONES);

  /** Tells a node that an attempt which was coordinated here is over. */
  interface Finisher {
    void finishAt(int node, long query, long attempt);
  }

  Sites(
      SiteContext context,
      EngineHost host,
      MessageSink sink,
      NodeHealth health,
      TimerQueue timers,
      Scheduler scheduler,
      Accounts accounts,
      Finisher finisher) {
    this.accounts = accounts;
    this.finisher = finisher;
    this.keptVersions =
        new KeptVersions(
            context.snapshots(), accounts, timers, host::nowMillis, this::remindOrigin);
    this.replicaReads = new ReplicaReads(context.snapshots(), host, timers);
    this.context = context;
    this.host = host;
    this.sink = sink;
    this.health = health;
    this.timers = timers;
    this.leases =
        new SiteLeases(
            slots.values(),
            host,
            sink,
            timers,
            slot -> giveUp(slot, new FaultCause.LinkLost(slot.originNode)));
    this.scheduler = scheduler;
    this.workspace = new Workspace(context.expansions());
    this.tags = new Tags(host.randomLong(), host.randomLong());
  }

  /** Opens the origin's own site, which evaluates the query's text. */
  void ask(Message.Work first, Question question, @Nullable Consumer<WalkStart> walks) {
    if (open(context.node(), first) instanceof SiteSlot slot && slot.site != null) {
      slot.site.ask(question, walks);
      receive(context.node(), first);
    }
  }

  void receive(int sender, Message.Ledgered message) {
    SiteSlot slot =
        message instanceof Message.Work work ? findOrOpen(sender, work) : find(sender, message);
    if (slot != null && slot.site != null) {
      deliver(slot, sender, message);
    } else if (slot != null) {
      reportFault(slot);
    }
  }

  void receive(int origin, Message.Visit visit) {
    if (findOrOpen(origin, visit) instanceof SiteSlot slot && slot.originNode == origin) {
      reportFault(slot);
      if (slot.site != null && visit.isWide()) {
        slot.site.joinWideRound();
      }
      deliver(slot, origin, visit);
    }
  }

  /** Each sealed batch is taken as if its sender had sent it here. */
  void receive(int origin, Message.Bundle bundle) {
    SiteSlot slot = findOrOpen(origin, bundle);
    if (slot == null || slot.originNode != origin) {
      return;
    }
    if (!(slot.site instanceof Site site)) {
      reportFault(slot);
      return;
    }
    noteSender(slot, origin);
    for (Message.SealedBatch sealedBatch : bundle.sealedBatches()) {
      if (site.hasReceived(sealedBatch.node(), sealedBatch.id())) {
        continue; // A batch opens only once, and its duplicate is no sign of a stale key.
      }
      long context = Message.SealedBatch.context(bundle.attempt(), sealedBatch.id());
      byte[] batch = sink.seals().open(sealedBatch.node(), context, sealedBatch.sealed());
      if (batch == null) {
        // Its key is from before this node started, and a new connection will bring it another.
        host.links().probe(sealedBatch.node());
        giveUp(slot, new FaultCause.StaleKey(sealedBatch.node()));
        return;
      }
      deliver(slot, sealedBatch.node(), bundle.work(sealedBatch.id(), batch));
    }
    if (!bundle.letters().isEmpty() && slot.site != null) {
      try {
        site.receive(bundle.letters(), sink.seals());
        slot.turns.ready();
      } catch (MemoryLimitException e) {
        outOfMemory(slot, e);
      }
    }
    if (bundle.isWide()) {
      site.joinWideRound();
    }
  }

  void receive(int origin, Message.VersionPins pins) {
    if (findOrOpen(origin, pins) instanceof SiteSlot slot
        && slot.originNode == origin
        && slot.site != null) {
      slot.site.pin(pins.versions());
      if (!slot.turns.hasHadWork() && slot.reminder == null) {
        slot.reminder = timers.newTimer(() -> remindIfUnused(slot));
        slot.reminder.runNoLaterThan(host.nowMillis() + UNUSED_MILLIS);
      }
    }
  }

  void hold(int origin, Message.Hold hold) {
    Directory directory = context.directory().get();
    if (directory.peer(hold.originPeer()) instanceof Peer asking && asking.livesOn(origin)) {
      List<Peer> peers =
          hold.peers().stream()
              .flatMap(id -> Stream.ofNullable(directory.peer(id)))
              .filter(peer -> peer.livesOn(context.node()))
              .distinct()
              .toList();
      long now = host.nowMillis();
      long expiresAt = now + Math.min(hold.millisLeft(), LONGEST_MILLIS) + GRACE_MILLIS;
      var asker = new Asker(asking.id(), hold.token());
      Consumer<List<Peer>> keep =
          some -> keptVersions.hold(hold.query(), origin, asker, some, expiresAt, host.nowMillis());
      List<Peer> skippable = peers.stream().filter(context.snapshots()::isSkippable).toList();
      keep.accept(peers.stream().filter(peer -> !skippable.contains(peer)).toList());
      replicaReads.confirmForHold(hold.query(), origin, skippable, keep);
    }
  }

  void recall(int origin, Message.Recall recall) {
    sink.send(origin, keptVersions.recall(origin, recall));
  }

  void renew(int origin, Message.Renew renew) {
    if (find(origin, renew) instanceof SiteSlot slot) {
      slot.ticksSinceRenewal = 0;
      noteSender(slot, origin);
    }
  }

  /**
   * A node whose directory lacks the origin may have no way to reach it. It tells the node that
   * sent it work instead, and that node passes the fault on.
   *
   * @return whether this was such a fault
   */
  boolean passOn(int sender, Message.Fault fault) {
    if (fault.cause() instanceof FaultCause.OriginUnknown
        && find(fault) instanceof SiteSlot slot
        && slot.hasSentTo(sender)) {
      giveUp(slot, new FaultCause.OriginUnknown(sender));
      return true;
    }
    return false;
  }

  void check(int sender, Message.Check check) {
    if (find(sender, check) instanceof SiteSlot slot) {
      slot.ticksSinceRenewal = 0; // An origin that is far behind with its frames still sends these.
      if (slot.site != null) {
        for (int node : slot.site.usedLinks().toIntArray()) {
          host.links().probe(node);
          if (health.isSilent(node)) {
            reportSilence(slot, node);
          }
        }
        slot.turns.warnIfStarved();
      }
      reportFault(slot);
    }
  }

  void finish(int sender, Message.Finish finish) {
    if (!finish.mayRetry()) {
      keptVersions.queryEnded(finish.query(), sender);
      replicaReads.queryEnded(finish.query(), sender);
    }
    if (find(sender, finish) instanceof SiteSlot slot) {
      remove(slot);
    }
    finished.add(keyOf(finish.attempt()), sender, host.nowMillis());
  }

  /**
   * Whatever was sent to that node may not have arrived. The origin's own sites are left to their
   * coordinators.
   */
  void lost(int node) {
    for (SiteSlot slot : List.copyOf(slots.values())) {
      if (slot.originNode != context.node() && slot.hasSentTo(node)) {
        giveUp(slot, new FaultCause.LinkLost(node));
      }
    }
  }

  /**
   * That origin's word that a query is over may have been lost. It repeats that to any node which
   * speaks of an attempt that has ended.
   */
  void restored(int node) {
    failed.stream().filter(slot -> slot.originNode == node).forEach(this::reportFault);
    keptVersions
        .lastAttemptsByQuery(node)
        .forEach((query, attempt) -> remindOrigin(node, query, attempt));
  }

  private void remindOrigin(int node, long query, long attempt) {
    sink.send(node, new Message.Fault(query, attempt, new FaultCause.LinkLost(node)));
  }

  void suspected(int node) {
    for (SiteSlot slot : slots.values()) {
      if (slot.hasSentTo(node)) {
        reportSilence(slot, node);
      }
    }
  }

  /** Gives one site one slice. */
  private void work(SiteSlot slot, Site site, CriticalPath criticalPath) {
    long now = host.nowMillis();
    try {
      Fuel.runPaidBy(
          new SliceFuel(requireNonNull(slot.memory), site::spendFuel, site::currentPeer),
          () -> site.work(sink, criticalPath, Math.max(0, slot.deadline - now)));
      if (site.awaitsOrigin() && !slot.hasAsked) {
        leases.ask(slot);
      }
    } catch (FaultException e) {
      giveUp(slot, e.fault());
    } catch (MemoryLimitException e) {
      outOfMemory(slot, e);
    } catch (RuntimeException e) {
      host.crashed(slot.query, e);
      giveUp(slot, new FaultCause.Bug(site.busiestPeer()));
    }
  }

  /** See {@link Scheduler.Handle#defer}. False if the caller should apply the report now. */
  boolean defer(int sender, Message.Report report, int bytes, Runnable apply) {
    if (!(find(context.node(), report) instanceof SiteSlot slot
        && slot.site != null
        && slot.turns.isHeavy())) {
      return false;
    }
    try {
      // The frame may have been compressed.
      int entries = report.visited().stream().mapToInt(each -> each.entries().length()).sum();
      slot.turns.defer(sender, Math.max(bytes, entries), requireNonNull(slot.memory), apply);
    } catch (MemoryLimitException e) {
      outOfMemory(slot, e);
      finisher.finishAt(sender, slot.query, slot.attempt);
    }
    return true;
  }

  /**
   * See {@link Scheduler.Handle#catchUp}.
   *
   * @param afterSlice passes on what the site has found
   */
  void catchUp(Message.Report report, Runnable afterSlice) {
    if (find(context.node(), report) instanceof SiteSlot slot) {
      slot.turns.catchUp(afterSlice);
    }
  }

  boolean hasDeferredReports(long attempt) {
    return slots.get(keyOf(attempt)) instanceof SiteSlot slot && slot.turns.hasDeferredReports();
  }

  /** See {@link Scheduler.Handle#countWork}. */
  void countWork(long attempt, long millis) {
    if (millis > 0 && slots.get(keyOf(attempt)) instanceof SiteSlot slot) {
      slot.turns.countWork(millis);
    }
  }

  /** Logs all that the open sites have given so far. */
  void disclose() {
    for (SiteSlot slot : slots.values()) {
      if (slot.site != null) {
        slot.site.disclose();
      }
    }
  }

  int size() {
    return slots.size();
  }

  int failedSize() {
    return failed.size();
  }

  private static long keyOf(long attempt) {
    return SecretSeed.scramble(attempt);
  }

  private @Nullable SiteSlot find(Message message) {
    SiteSlot slot = slots.get(keyOf(message.attempt()));
    return slot != null && slot.query == message.query() ? slot : null;
  }

  private @Nullable SiteSlot find(int origin, Message message) {
    return find(message) instanceof SiteSlot slot && slot.originNode == origin ? slot : null;
  }

  /** Null if that attempt is over, or can't have a site here, which the origin will hear of. */
  private @Nullable SiteSlot findOrOpen(int sender, Message.Opening message) {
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
  private @Nullable SiteSlot open(int sender, Message.Opening first) {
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
            each -> scheduler.add(new SiteTask(each), first.query(), asker, askedAt, deadline));
    slot.createdAt = host.nowMillis();
    slot.memory = accounts.open(slot.query, asker, loss -> outOfMemory(slot, loss));
    if (sender != context.node()) {
      slot.memory.causedBy(sender, slot.originNode);
    }
    leases.startTicking();
    slot.expiry = timers.newTimer(() -> remove(slot));
    slot.expiry.runNoLaterThan(deadline + GRACE_MILLIS);
    slots.put(keyOf(first.attempt()), slot);
    try {
      // Otherwise each site of a flood would displace an older one, and keep the collector busy.
      if (slot.memory.shouldHoldBack()) {
        throw MemoryLimitException.nodeIsFull();
      }
      slot.memory.reserve(SITE_BYTES + TERMS_EXPANSION * first.terms().length);
      slot.kept = keptVersions.join(slot.query, slot.originNode, sender);
      if (sender != context.node()) {
        slot.kept.sender = sender;
      }
      var opening = new SiteOpening(first, terms, slot.kept.versions);
      slot.memory.reserve(opening.versions().memoryBytes());
      slot.site = new Site(context, workspace, tags, opening, slot.memory, host.randomLong());
      confirmReplicas(slot, opening.versions(), terms);
    } catch (MemoryLimitException e) {
      giveUp(slot, causeOf(e, origin.id()));
    }
    return slot;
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
            if (slot.site != null && slot.site.hasWork()) {
              slot.turns.ready();
            }
          });
    }
  }

  /** Runs it if the copy here could answer, which one of two replicas must first find out. */
  void ifUpToDate(Peer peer, Runnable action) {
    if (context.snapshots().isSkippable(peer)) {
      replicaReads.confirmForPoll(peer, action);
    } else {
      action.run();
    }
  }

  private Message.Fault originUnknown(Message first) {
    return new Message.Fault(
        first.query(), first.attempt(), new FaultCause.OriginUnknown(context.node()));
  }

  private void deliver(SiteSlot slot, int sender, Message.Ledgered message) {
    try {
      if (slot.site != null) {
        noteSender(slot, sender);
        slot.site.receive(sender, message);
        if (message instanceof Message.Work work) {
          slot.turns.extendPath(work.criticalPath());
        } else if (message instanceof Message.Visit visit) {
          slot.turns.extendPath(visit.criticalPath());
        }
        slot.turns.ready();
        if (!slot.hasAsked
            && !slot.turns.hasHadTurn()
            && sender != slot.originNode
            && requireNonNull(slot.memory).reservedBytes() > LARGE_UNCONFIRMED_BYTES) {
          leases.ask(slot);
        }
      }
    } catch (MemoryLimitException e) {
      outOfMemory(slot, e);
    }
  }

  /** A node sends nothing in its name as the origin unless it has begun that attempt itself. */
  private void noteSender(SiteSlot slot, int sender) {
    if (sender == slot.originNode && slot.site instanceof Site site && site.proveOrigin()) {
      slot.turns.ready();
    }
  }

  private void remindIfUnused(SiteSlot slot) {
    if (!slot.turns.hasHadWork()) {
      leases.ask(slot);
    }
  }

  /** See {@link SiteLeases#tickIfDue}. */
  void tickIfDue() {
    leases.tickIfDue();
  }

  private void remove(SiteSlot slot) {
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

  /** The coordinator may not know of a node whose report is still waiting, so it is told here. */
  private void close(SiteSlot slot) {
    for (int node : slot.turns.deferredSenders()) {
      finisher.finishAt(node, slot.query, slot.attempt);
    }
    slot.closeSite();
    if (slot.kept != null) {
      keptVersions.leave(
          slot.kept, slot.attempt, slot.asker, slot.deadline + GRACE_MILLIS, host.nowMillis());
      slot.kept = null;
    }
    slot.turns.close();
  }

  /** The origin watches its own links, so it is told only of those between two other nodes. */
  private void reportSilence(SiteSlot slot, int silent) {
    if (slot.originNode != context.node() && slot.originNode != silent) {
      sink.send(
          slot.originNode,
          new Message.Fault(slot.query, slot.attempt, new FaultCause.LinkSilent(silent)));
    }
  }

  private void outOfMemory(SiteSlot slot, MemoryLimitException loss) {
    if (slot.site != null) {
      giveUp(slot, causeOf(loss, slot.site.largestPeer()));
    }
  }

  private static FaultCause causeOf(MemoryLimitException loss, int peer) {
    return loss.isTooLargeAlone() ? new FaultCause.TooBig(peer) : new FaultCause.NodeFull(peer);
  }

  private void giveUp(SiteSlot slot, FaultCause cause) {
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

  private void reportFault(SiteSlot slot) {
    if (slot.fault != null) {
      sink.send(slot.originNode, slot.fault);
    }
  }

  private final class SiteTask implements Scheduler.Task {
    private final SiteSlot slot;

    SiteTask(SiteSlot slot) {
      this.slot = slot;
    }

    @Override
    public boolean hasWork() {
      return !slot.awaitsReplicas && site().hasWork();
    }

    @Override
    public void runSlice(CriticalPath criticalPath) {
      if (!slot.awaitsReplicas) {
        work(slot, site(), criticalPath);
      }
    }

    @Override
    public long unreadBytes() {
      return site().unreadBytes();
    }

    @Override
    public boolean hasCongestedALink() {
      return site().bytesSent() > FEW_BYTES
          && site().usedLinks().intStream().anyMatch(host.links()::isCongested);
    }

    @Override
    public int originNode() {
      return slot.originNode;
    }

    @Override
    public void warnOrigin() {
      sink.send(slot.originNode, new Message.Overloaded(slot.query, slot.attempt));
    }

    private Site site() {
      return requireNonNull(slot.site);
    }
  }
}
