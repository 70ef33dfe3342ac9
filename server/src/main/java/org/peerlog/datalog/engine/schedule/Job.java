package org.peerlog.datalog.engine.schedule;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Load;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.fairness.Asker;

/** What the scheduler knows of one site: the work that it has had, and where it waits. */
final class Job {
  /** A site is large once it has worked for this long. */
  static final long LARGE_MILLIS = 20;

  /** And it is long once it has worked for this long. */
  private static final long LONG_MILLIS = 200;

  /** See {@link #hasTimeToSpare}. */
  private static final long SPARE_MILLIS = 90_000;

  final long query;
  final Asker asker;

  /** The query's deadline, by this node's clock. */
  final long deadline;

  /** When the client asked, by this node's clock and on its origin's word. */
  long askedAt;

  long openedAt;
  long wasHeavyAt = Long.MIN_VALUE;
  long workedMillis;

  /** Where it is counted until its first turn. */
  @Nullable Backlog backlog;

  /** The site has work, but gets no turn until a congested link has drained. */
  boolean isHeldBack;

  /** False while it has had only pins. */
  boolean hasHadWork;

  boolean isKnownToBeLarge;
  boolean hasHadTurn;
  boolean isQueued;
  boolean isClosed;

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

  /** Takes the turn that begins at a time. */
  LongConsumer turn = _ -> {};

  /** Warns the origin, once, that its query is starved here. */
  Runnable warn = () -> {};

  Job(long query, Asker asker, long deadline) {
    this.query = query;
    this.asker = asker;
    this.deadline = deadline;
  }

  boolean isLarge() {
    return isKnownToBeLarge || workedMillis > LARGE_MILLIS;
  }

  boolean isLong() {
    return workedMillis >= LONG_MILLIS;
  }

  /** Whether it is a large part of a query that has minutes left, and so can wait for others. */
  boolean hasTimeToSpare(long now) {
    return isLarge() && deadline - now > SPARE_MILLIS;
  }

  void add(Load step) {
    criticalPath = criticalPath.then(step);
  }

  /** Whether so much has gone of the time that it had when it opened. */
  boolean hasUsed(double share, long now) {
    return now - openedAt > share * (deadline - openedAt);
  }

  boolean isStarved() {
    return 3 * criticalPath.load().queuedMillis() > allowedMillis();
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
}
