package org.peerlog.datalog.engine;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.schedule.Scheduler;
import org.peerlog.datalog.engine.schedule.TimerQueue;
import org.peerlog.datalog.engine.site.Site;
import org.peerlog.datalog.engine.site.SiteOpening;
import org.peerlog.datalog.engine.site.SlicedWork;
import org.peerlog.datalog.engine.site.VisitServer;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * One attempt of one query on this node. It holds what answers its visits, and its site if it needs
 * tables. Once it has given up, it holds only the fault that says why.
 */
final class SiteSlot {
  final long query;
  final long attempt;
  final int originNode;
  final Asker asker;

  /** The query's deadline, by this node's clock. */
  final long deadline;

  /** Its place among the sites that share the worker. */
  final Scheduler.Handle turns;

  /** When its first message came, which may be before its first work. */
  long createdAt;

  /** Null once it has closed. */
  @Nullable SiteOpening opening;

  @Nullable Site site;
  @Nullable VisitServer visits;

  /** Whether it has had only visits, and has answered them. It may then be dropped at any time. */
  boolean isIdle;

  /** Whether a visit has come since the last tick of the leases. */
  boolean wasVisited;

  /** The site or the visits, whichever has had the last slice. */
  private @Nullable SlicedWork last;

  /** For all that the site holds. Null in a tombstone, which never had one. */
  @Nullable MemoryAccount memory;

  /** What it shares with the sites of its query's other attempts, until it closes. */
  KeptVersions.@Nullable Entry kept;

  /** Repeated to the origin at every message, in case it was lost. */
  Message.@Nullable Fault fault;

  /** Removes the slot, should the origin never say that the query is over. */
  TimerQueue.@Nullable Timer expiry;

  /**
   * Set if pins came before any work, since they may be a late copy from an attempt that is over.
   */
  TimerQueue.@Nullable Timer reminder;

  /** How much of its lease is used up. */
  int ticksSinceRenewal;

  /** Whether it has ever asked its origin for a lease. */
  boolean hasAsked;

  /** See {@link ReplicaReads}. */
  boolean awaitsReplicas;

  SiteSlot(
      Message first,
      int originNode,
      Asker asker,
      long deadline,
      Function<SiteSlot, Scheduler.Handle> scheduler) {
    this.query = first.query();
    this.attempt = first.attempt();
    this.originNode = originNode;
    this.asker = asker;
    this.deadline = deadline;
    this.turns = scheduler.apply(this);
  }

  boolean hasSentTo(int node) {
    return (site != null && site.usedLinks().contains(node))
        || (visits != null && node == originNode);
  }

  boolean hasWork() {
    return (visits != null && visits.hasWork()) || (site != null && site.hasWork());
  }

  /** The site and the visits take turns. Null if neither has work. */
  @Nullable SlicedWork takeTurn() {
    SlicedWork ofVisits = visits != null && visits.hasWork() ? visits : null;
    SlicedWork ofSite = site != null && site.hasWork() ? site : null;
    SlicedWork next =
        ofSite == null || (ofVisits != null && !ofVisits.equals(last)) ? ofVisits : ofSite;
    last = next == null ? last : next;
    return next;
  }

  /** The peer to name if memory runs out. */
  int largestPeer() {
    return site != null
        ? site.largestPeer()
        : visits != null ? visits.largestPeer() : asker.member();
  }

  void disclose() {
    if (site != null) {
      site.disclose();
    }
    if (visits != null) {
      visits.disclose();
    }
  }

  void closeSite() {
    disclose();
    if (visits != null) {
      visits.close();
    }
    opening = null;
    site = null;
    visits = null;
    last = null;
    if (memory != null) {
      memory.close();
    }
  }
}
