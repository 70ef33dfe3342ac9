package org.peerlog.engine;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.origin.NodeHealth;
import org.peerlog.engine.site.FaultException;
import org.peerlog.engine.site.Site;
import org.peerlog.engine.site.SiteContext;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.engine.wire.Terms;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.store.Lookahead;

/**
 * The sites of all the queries that are passing through one worker: their births, turns and ends.
 */
final class Sites {
  /** How long a site outlives its query's deadline, so that the origin, not the site, decides. */
  private static final long GRACE_MILLIS = 2000;

  /**
   * How long an ended attempt is remembered. A later message revives it, and the origin ends it
   * again.
   */
  private static final long TOMBSTONE_MILLIS = 5000;

  /** Terms are kept both as they came and decoded. */
  private static final long TERMS_EXPANSION = 8;

  private final SiteContext context;
  private final EngineHost host;
  private final MessageSink post;
  private final NodeHealth health;
  private final Lookahead lookahead;
  private final RunQueue runQueue;
  private final Long2ObjectMap<SiteSlot> living = new Long2ObjectLinkedOpenHashMap<>();

  /** In order of expiry. */
  private final Long2ObjectLinkedOpenHashMap<SiteSlot> tombstones =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Those that wait for a congested link to drain. */
  private final Set<SiteSlot> heldBack = new LinkedHashSet<>();

  Sites(SiteContext context, EngineHost host, MessageSink post, NodeHealth health) {
    this.context = context;
    this.host = host;
    this.post = post;
    this.health = health;
    this.lookahead = context.snapshots().lookahead();
    this.runQueue = new RunQueue(context.limits().sliceFuel());
  }

  void open(Message.Work first, Question question) {
    if (create(first).site instanceof Site site) {
      site.ask(question);
      receive(context.node(), first);
    }
  }

  void receive(int sender, Message.Ledgered message) {
    SiteSlot slot =
        message instanceof Message.Work work ? findOrCreate(work) : find(sender, message);
    if (slot != null && slot.site != null) {
      if (deliver(slot, slot.site, sender, message)) {
        schedule(slot, true);
      }
    } else if (slot != null) {
      repeatTrouble(slot);
    }
  }

  /** Each sealed batch is taken as if its sender had sent it here. */
  void receive(int origin, Message.Bundle bundle) {
    SiteSlot slot = findOrCreate(bundle.work(0, new byte[0]));
    if (slot == null || slot.originNode != origin) {
      return;
    }
    if (!(slot.site instanceof Site site)) {
      repeatTrouble(slot);
      return;
    }
    for (Message.SealedBatch sealedBatch : bundle.sealedBatches()) {
      long context = Message.SealedBatch.context(bundle.query(), sealedBatch.id());
      byte[] batch = post.seals().open(sealedBatch.node(), context, sealedBatch.sealed());
      if (batch == null) {
        // Its key is from before this node started, and a new connection will bring it another.
        host.links().probe(sealedBatch.node());
        giveUp(slot, Message.Fault.Cause.LINK_LOST, sealedBatch.node());
        return;
      }
      if (!deliver(slot, site, sealedBatch.node(), bundle.work(sealedBatch.id(), batch))) {
        return;
      }
    }
    if (bundle.isWide()) {
      site.joinWideRound();
    }
    schedule(slot, true);
  }

  void receive(int origin, Message.VersionPins versionPins) {
    var noWork =
        new Message.Work(
            versionPins.query(),
            versionPins.attempt(),
            0,
            versionPins.terms(),
            CriticalPath.START,
            versionPins.millisLeft(),
            new byte[0]);
    if (findOrCreate(noWork) instanceof SiteSlot slot
        && slot.originNode == origin
        && slot.site != null) {
      slot.site.pin(versionPins.versions());
    }
  }

  void check(int sender, Message.Check check) {
    if (find(sender, check) instanceof SiteSlot slot) {
      if (slot.site != null) {
        for (int node : slot.site.usedLinks().toIntArray()) {
          host.links().probe(node);
          if (health.isSilent(node)) {
            warn(slot, node);
          }
        }
      }
      repeatTrouble(slot);
    }
  }

  void finish(int sender, Message.Finish finish) {
    SiteSlot slot = living.get(finish.query());
    if (slot != null && (slot.originNode != sender || slot.attempt > finish.attempt())) {
      return;
    }
    if (slot != null) {
      remove(slot);
    }
    if (!isBuried(finish)) {
      tombstones.putAndMoveToLast(
          finish.query(),
          new SiteSlot(
              finish.query(), finish.attempt(), sender, host.nowMillis() + TOMBSTONE_MILLIS));
    }
  }

  /**
   * Whatever was sent to that node may not have arrived. The origin's own sites are left to their
   * inquiries.
   */
  void lost(int node) {
    for (SiteSlot slot : living.values()) {
      if (slot.site != null
          && slot.originNode != context.node()
          && slot.site.usedLinks().contains(node)) {
        giveUp(slot, Message.Fault.Cause.LINK_LOST, node);
      }
    }
  }

  void suspected(int node) {
    for (SiteSlot slot : living.values()) {
      if (slot.site != null && slot.site.usedLinks().contains(node)) {
        warn(slot, node);
      }
    }
  }

  boolean hasWork() {
    return !runQueue.isEmpty();
  }

  /** Gives one site one slice. */
  void work() {
    long now = host.nowMillis();
    SiteSlot slot = runQueue.next();
    if (slot == null || !(slot.site instanceof Site site)) {
      return;
    }
    if (!site.hasWork()) {
      return; // Only a duplicate came, and a report of nothing could outlive the query.
    }
    long spent = site.fuelSpent();
    try {
      site.work(post, now, Math.max(0, slot.expiresAt - GRACE_MILLIS - now));
    } catch (FaultException e) {
      giveUp(slot, e.trouble(), e.subject());
    } catch (MemoryLimitException _) {
      giveUpAsTooBig(slot);
    } catch (RuntimeException e) {
      host.crashed(slot.query, e);
      giveUp(slot, Message.Fault.Cause.INTERNAL_ERROR, site.busiestPeer());
    }
    runQueue.spent(site.fuelSpent() - spent);
    if (slot.site != null && site.hasWork()) {
      site.pause(host.nowMillis());
      if (isCongested(site)) {
        heldBack.add(slot);
      } else {
        schedule(slot, false);
      }
    }
  }

  void tick() {
    long now = host.nowMillis();
    List<SiteSlot> held = List.copyOf(heldBack);
    heldBack.clear();
    for (SiteSlot slot : held) {
      if (slot.site != null && isCongested(slot.site)) {
        heldBack.add(slot);
      } else {
        schedule(slot, false);
      }
    }
    for (SiteSlot slot : living.values()) {
      if (slot.memory != null && slot.memory.isRevoked()) {
        giveUpAsTooBig(slot);
      }
    }
    living.values().stream().filter(slot -> slot.expiresAt <= now).toList().forEach(this::remove);
    while (!tombstones.isEmpty() && tombstones.get(tombstones.firstLongKey()).expiresAt <= now) {
      tombstones.removeFirst();
    }
  }

  int size() {
    return living.size();
  }

  /**
   * Null if that attempt is over, or this node has lost its site, which the origin will hear of.
   */
  private @Nullable SiteSlot findOrCreate(Message.Work work) {
    SiteSlot slot = living.get(work.query());
    if (slot != null && slot.attempt >= work.attempt()) {
      return slot.attempt == work.attempt() ? slot : null;
    }
    return isBuried(work) || work.terms().length == 0 ? null : create(work);
  }

  /** The slot has no site if there is no memory for one, and then the origin has been told. */
  private SiteSlot create(Message.Work first) {
    Terms terms = Terms.decode(first.terms());
    MemoryAccount memory = context.memory().open(terms.route().originPeer(), terms.asker());
    long deadline = host.nowMillis() + first.millisLeft();
    var slot =
        new SiteSlot(
            first.query(), first.attempt(), terms.route().originNode(), deadline + GRACE_MILLIS);
    slot.askedAt = deadline - terms.allowedMillis();
    slot.memory = memory;
    try {
      memory.reserve(TERMS_EXPANSION * first.terms().length);
      slot.site = new Site(context, lookahead, first, terms, memory, host.randomLong());
    } catch (MemoryLimitException _) {
      giveUp(slot, Message.Fault.Cause.TOO_BIG, terms.route().originPeer());
    } catch (RuntimeException e) {
      memory.close();
      throw e;
    }
    if (living.get(first.query()) instanceof SiteSlot earlier) {
      remove(earlier);
    }
    living.put(first.query(), slot);
    return slot;
  }

  /** Returns false if there was no memory for the message, which ends the site. */
  private boolean deliver(SiteSlot slot, Site site, int sender, Message.Ledgered message) {
    try {
      site.receive(sender, message, host.nowMillis());
      return true;
    } catch (MemoryLimitException _) {
      giveUpAsTooBig(slot);
      return false;
    }
  }

  private boolean isBuried(Message message) {
    return tombstones.get(message.query()) instanceof SiteSlot ended
        && ended.attempt >= message.attempt();
  }

  private @Nullable SiteSlot find(int origin, Message message) {
    SiteSlot slot = living.get(message.query());
    return slot != null && slot.attempt == message.attempt() && slot.originNode == origin
        ? slot
        : null;
  }

  private void schedule(SiteSlot slot, boolean isFresh) {
    if (!heldBack.contains(slot)) {
      runQueue.add(slot, isFresh, host.nowMillis());
    }
  }

  private boolean isCongested(Site site) {
    return site.usedLinks().intStream().anyMatch(host.links()::isCongested);
  }

  /** The origin watches its own links. */
  private void warn(SiteSlot slot, int silent) {
    if (slot.originNode != context.node() && slot.originNode != silent) {
      post.send(
          slot.originNode,
          new Message.Fault(slot.query, slot.attempt, Message.Fault.Cause.LINK_SILENT, silent));
    }
  }

  private void giveUpAsTooBig(SiteSlot slot) {
    if (slot.site != null) {
      giveUp(slot, Message.Fault.Cause.TOO_BIG, slot.site.busiestPeer());
    }
  }

  private void giveUp(SiteSlot slot, Message.Fault.Cause cause, int subject) {
    slot.closeSite();
    slot.trouble = new Message.Fault(slot.query, slot.attempt, cause, subject);
    host.gaveUp(slot.originNode, slot.trouble);
    repeatTrouble(slot);
  }

  private void repeatTrouble(SiteSlot slot) {
    if (slot.trouble != null) {
      post.send(slot.originNode, slot.trouble);
    }
  }

  private void remove(SiteSlot slot) {
    slot.closeSite();
    living.remove(slot.query);
  }
}
