package org.peerlog.datalog.engine;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.schedule.Scheduler;
import org.peerlog.datalog.engine.schedule.TimerQueue;
import org.peerlog.datalog.engine.site.Site;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * One attempt of one query on this node. It holds the site, or, once the site has given up, the
 * fault that says why.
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

  @Nullable Site site;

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
    return site != null && site.usedLinks().contains(node);
  }

  void closeSite() {
    if (site != null) {
      site.disclose();
      site = null;
    }
    if (memory != null) {
      memory.close();
    }
  }
}
