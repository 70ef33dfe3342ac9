package org.peerlog.engine;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Load;
import org.peerlog.engine.site.Site;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;
import org.peerlog.fairness.Asker;
import org.peerlog.memory.MemoryAccount;

/**
 * One attempt of one query on this node. It holds the site, or, once the site has given up, the
 * fault that says why.
 */
final class SiteSlot {
  /** A site is large once it has worked for this long. */
  static final long LARGE_MILLIS = 20;

  /** And it is long once it has worked for this long. */
  private static final long LONG_MILLIS = 200;

  final long query;
  final long attempt;
  final int originNode;
  final Asker asker;

  /** The query's deadline, by this node's clock. */
  final long deadline;

  /** When the client asked, by this node's clock and on its origin's word. */
  long askedAt;

  /** When its first message came, which may be before its first work. */
  long createdAt;

  long openedAt;
  long wasHeavyAt = Long.MIN_VALUE;
  long workedMillis;

  /** Where it is counted until its first turn. */
  @Nullable Backlog backlog;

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

  /** Asks {@link LongSites} for a place at the end of the query's trial. Null if it needs none. */
  TimerQueue.@Nullable Timer trial;

  /** How much of its lease is used up. */
  int ticksSinceRenewal;

  /** Whether it has ever asked its origin for a lease. */
  boolean hasAsked;

  /** The site has work, but gets no turn until a congested link has drained. */
  boolean isHeldBack;

  /** False while it has had only pins. */
  boolean hasHadWork;

  /** Where it is counted among its token's sites, from its first work until it closes. */
  @Nullable TokenSites token;

  boolean hasHadTurn;

  boolean isQueued;

  /** Whether the origin has been told that this node is too busy for the query. */
  boolean hasWarned;

  /** The longest chain that led here. The load that it meets here is added to it. */
  CriticalPath criticalPath = CriticalPath.START;

  /** While it is queued: how many turns the worker had given when it was added. */
  long turnsAtArrival;

  /** While it is queued: the time up to which its wait has been added to its critical path. */
  long countedUntil;

  /** With {@link #arrival}, its place in the {@link RunQueue}. */
  long dueAt;

  long arrival;

  /** Which part of the run queue pays for its work. Null until it is first queued. */
  @Nullable Lane lane;

  /** At the origin: each applies a report, and waits for the site's turn. */
  final Queue<Deferred> reports = new ArrayDeque<>(0);

  /** The size of those reports on the wire. */
  long deferredBytes;

  record Deferred(int sender, Runnable apply) {}

  SiteSlot(long query, long attempt, int originNode, Asker asker, long deadline) {
    this.query = query;
    this.attempt = attempt;
    this.originNode = originNode;
    this.asker = asker;
    this.deadline = deadline;
  }

  boolean isLarge() {
    return workedMillis > LARGE_MILLIS;
  }

  boolean isLong() {
    return workedMillis >= LONG_MILLIS;
  }

  /** Makes a change that its token's sums must follow. */
  void recount(Runnable change) {
    if (token instanceof TokenSites sums) {
      sums.remove(this);
      change.run();
      sums.add(this);
    } else {
      change.run();
    }
  }

  void add(Load step) {
    criticalPath = criticalPath.then(step);
  }

  /** Whether so much has gone of the time that it had when it opened. */
  boolean hasUsed(double share, long now) {
    return now - openedAt > share * (deadline - openedAt);
  }

  long allowedMillis() {
    return deadline - askedAt;
  }

  void leaveBacklog(boolean hasStarted, long now) {
    if (backlog != null) {
      backlog.leave(hasStarted, now);
      backlog = null;
    }
  }

  boolean hasSentTo(int node) {
    return site != null && site.usedLinks().contains(node);
  }

  void closeSite() {
    reports.clear();
    if (site != null) {
      site.disclose();
      site = null;
    }
    if (memory != null) {
      memory.close();
    }
  }
}
