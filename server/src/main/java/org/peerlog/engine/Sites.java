package org.peerlog.engine;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.origin.NodeHealth;
import org.peerlog.engine.site.Site;
import org.peerlog.engine.site.Surroundings;
import org.peerlog.engine.site.TroubleException;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Post;
import org.peerlog.engine.wire.Trail;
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

  private final Surroundings surroundings;
  private final EngineHost host;
  private final Post post;
  private final NodeHealth health;
  private final Lookahead lookahead;
  private final RunQueue runQueue;
  private final Long2ObjectMap<Residence> living = new Long2ObjectLinkedOpenHashMap<>();

  /** In order of expiry. */
  private final Long2ObjectLinkedOpenHashMap<Residence> tombstones =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Those that wait for a congested link to drain. */
  private final Set<Residence> heldBack = new LinkedHashSet<>();

  Sites(Surroundings surroundings, EngineHost host, Post post, NodeHealth health) {
    this.surroundings = surroundings;
    this.host = host;
    this.post = post;
    this.health = health;
    this.lookahead = surroundings.snapshots().lookahead();
    this.runQueue = new RunQueue(surroundings.limits().sliceFuel());
  }

  void open(Message.Work first, Question question) {
    requireNonNull(create(first).site).ask(question);
    receive(surroundings.node(), first);
  }

  void receive(int sender, Message.Ledgered message) {
    Residence residence =
        message instanceof Message.Work work ? findOrCreate(work) : find(sender, message);
    if (residence != null && residence.site != null) {
      residence.site.receive(sender, message, host.nowMillis());
      schedule(residence, true);
    } else if (residence != null) {
      repeatTrouble(residence);
    }
  }

  /** Each parcel is taken as if its sender had sent it here. */
  void receive(int origin, Message.Bundle bundle) {
    Residence residence = findOrCreate(bundle.work(0, new byte[0]));
    if (residence == null || residence.originNode != origin) {
      return;
    }
    if (!(residence.site instanceof Site site)) {
      repeatTrouble(residence);
      return;
    }
    for (Message.Parcel parcel : bundle.parcels()) {
      long context = Message.Parcel.context(bundle.query(), parcel.id());
      byte[] batch = post.seals().open(parcel.node(), context, parcel.sealed());
      if (batch == null) {
        // Its key is from before this node started, and a new connection will bring it another.
        host.links().probe(parcel.node());
        giveUp(residence, Message.Trouble.Cause.LINK_LOST, parcel.node());
        return;
      }
      site.receive(parcel.node(), bundle.work(parcel.id(), batch), host.nowMillis());
    }
    if (bundle.isWide()) {
      site.joinWideRound();
    }
    schedule(residence, true);
  }

  void receive(int origin, Message.Briefing briefing) {
    var noWork =
        new Message.Work(
            briefing.query(),
            briefing.attempt(),
            0,
            briefing.terms(),
            Trail.START,
            briefing.millisLeft(),
            new byte[0]);
    if (findOrCreate(noWork) instanceof Residence residence
        && residence.originNode == origin
        && residence.site != null) {
      residence.site.pin(briefing.versions());
    }
  }

  void check(int sender, Message.Check check) {
    if (find(sender, check) instanceof Residence residence) {
      if (residence.site != null) {
        for (int node : residence.site.usedLinks().toIntArray()) {
          host.links().probe(node);
          if (health.isSilent(node)) {
            warn(residence, node);
          }
        }
      }
      repeatTrouble(residence);
    }
  }

  void finish(int sender, Message.Finish finish) {
    Residence residence = living.get(finish.query());
    if (residence != null
        && (residence.originNode != sender || residence.attempt > finish.attempt())) {
      return;
    }
    if (residence != null) {
      remove(residence);
    }
    if (!isBuried(finish)) {
      tombstones.putAndMoveToLast(
          finish.query(),
          new Residence(
              finish.query(), finish.attempt(), sender, host.nowMillis() + TOMBSTONE_MILLIS));
    }
  }

  /**
   * Whatever was sent to that node may not have arrived. The origin's own sites are left to their
   * inquiries.
   */
  void lost(int node) {
    for (Residence residence : living.values()) {
      if (residence.site != null
          && residence.originNode != surroundings.node()
          && residence.site.usedLinks().contains(node)) {
        giveUp(residence, Message.Trouble.Cause.LINK_LOST, node);
      }
    }
  }

  void suspected(int node) {
    for (Residence residence : living.values()) {
      if (residence.site != null && residence.site.usedLinks().contains(node)) {
        warn(residence, node);
      }
    }
  }

  boolean hasWork() {
    return !runQueue.isEmpty();
  }

  /** Gives one site one slice. */
  void work() {
    long now = host.nowMillis();
    Residence residence = runQueue.next();
    if (residence == null || !(residence.site instanceof Site site)) {
      return;
    }
    if (!site.hasWork()) {
      return; // Only a duplicate came, and a report of nothing could outlive the query.
    }
    long spent = site.fuelSpent();
    try {
      site.work(post, now, Math.max(0, residence.expiresAt - GRACE_MILLIS - now));
    } catch (TroubleException e) {
      giveUp(residence, e.trouble(), e.subject());
    } catch (RuntimeException e) {
      host.crashed(residence.query, e);
      giveUp(residence, Message.Trouble.Cause.INTERNAL_ERROR, site.busiestPeer());
    }
    runQueue.spent(site.fuelSpent() - spent);
    if (residence.site != null && site.hasWork()) {
      site.pause(host.nowMillis());
      if (isCongested(site)) {
        heldBack.add(residence);
      } else {
        schedule(residence, false);
      }
    }
  }

  void tick() {
    long now = host.nowMillis();
    List<Residence> held = List.copyOf(heldBack);
    heldBack.clear();
    for (Residence residence : held) {
      if (residence.site != null && isCongested(residence.site)) {
        heldBack.add(residence);
      } else {
        schedule(residence, false);
      }
    }
    living.values().stream()
        .filter(residence -> residence.expiresAt <= now)
        .toList()
        .forEach(this::remove);
    while (!tombstones.isEmpty() && tombstones.get(tombstones.firstLongKey()).expiresAt <= now) {
      tombstones.removeFirst();
    }
  }

  long memoryBytes() {
    return living.values().stream().mapToLong(Sites::memoryBytes).sum();
  }

  long largestBytes() {
    return living.values().stream().mapToLong(Sites::memoryBytes).max().orElse(0);
  }

  void shedLargest() {
    living.values().stream()
        .max(Comparator.comparingLong(Sites::memoryBytes))
        .ifPresent(
            residence -> {
              if (residence.site != null) {
                giveUp(residence, Message.Trouble.Cause.TOO_BIG, residence.site.busiestPeer());
              }
            });
  }

  int size() {
    return living.size();
  }

  /**
   * Null if that attempt is over, or this node has lost its site, which the origin will hear of.
   */
  private @Nullable Residence findOrCreate(Message.Work work) {
    Residence residence = living.get(work.query());
    if (residence != null && residence.attempt >= work.attempt()) {
      return residence.attempt == work.attempt() ? residence : null;
    }
    return isBuried(work) || work.terms().length == 0 ? null : create(work);
  }

  private Residence create(Message.Work first) {
    var site = new Site(surroundings, lookahead, first, host.randomLong());
    if (living.get(first.query()) instanceof Residence earlier) {
      remove(earlier);
    }
    var residence =
        new Residence(
            first.query(),
            first.attempt(),
            site.originNode(),
            host.nowMillis() + first.millisLeft() + GRACE_MILLIS);
    residence.site = site;
    residence.askedAt = host.nowMillis() + first.millisLeft() - site.allowedMillis();
    living.put(first.query(), residence);
    return residence;
  }

  private boolean isBuried(Message message) {
    return tombstones.get(message.query()) instanceof Residence ended
        && ended.attempt >= message.attempt();
  }

  private @Nullable Residence find(int origin, Message message) {
    Residence residence = living.get(message.query());
    return residence != null
            && residence.attempt == message.attempt()
            && residence.originNode == origin
        ? residence
        : null;
  }

  private void schedule(Residence residence, boolean isFresh) {
    if (!heldBack.contains(residence)) {
      runQueue.add(residence, isFresh, host.nowMillis());
    }
  }

  private boolean isCongested(Site site) {
    return site.usedLinks().intStream().anyMatch(host.links()::isCongested);
  }

  /** The origin watches its own links. */
  private void warn(Residence residence, int silent) {
    if (residence.originNode != surroundings.node() && residence.originNode != silent) {
      post.send(
          residence.originNode,
          new Message.Trouble(
              residence.query, residence.attempt, Message.Trouble.Cause.LINK_SILENT, silent));
    }
  }

  private void giveUp(Residence residence, Message.Trouble.Cause cause, int subject) {
    residence.closeSite();
    residence.trouble = new Message.Trouble(residence.query, residence.attempt, cause, subject);
    host.gaveUp(residence.originNode, residence.trouble);
    repeatTrouble(residence);
  }

  private void repeatTrouble(Residence residence) {
    if (residence.trouble != null) {
      post.send(residence.originNode, residence.trouble);
    }
  }

  private void remove(Residence residence) {
    residence.closeSite();
    living.remove(residence.query);
  }

  private static long memoryBytes(Residence residence) {
    return residence.site == null ? 0 : residence.site.memoryBytes();
  }
}
