package org.peerlog.datalog.engine.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Load;
import org.peerlog.datalog.fairness.Usage;

/**
 * Decides whose turn it is at one worker. The lowest rank goes first, and a site's rank is when its
 * query reached this node, plus a multiple of its work here, plus its asker's debt.
 *
 * <p>Invariant: a site that has worked for w is passed only by those that open within {@link
 * #STRETCH} times w of it, plus {@link #MOST_DEBT_MILLIS}. So the length of an overload does not
 * matter to it. The order rests on this node's clock, so a lie about a query's age gains nothing.
 */
final class RunQueue {
  private static final long HALF_LIFE_MILLIS = 1500;

  /** Small queries pass a large one, which keeps one part in so many of the worker. */
  private static final long STRETCH = 3;

  private static final long MOST_DEBT_MILLIS = 2000;

  /** Behind so many sites, each new one costs its asker a millisecond at once. */
  private static final int FLOOD_SITES = 512;

  private final Usage usage = new Usage(HALF_LIFE_MILLIS);
  private final PriorityQueue<Job> waiting =
      new PriorityQueue<>(
          Comparator.<Job>comparingLong(job -> job.rank).thenComparingLong(job -> job.arrival));
  private final List<Job> onTrial = new ArrayList<>();
  static final long COUNTED = 10, SENIORS = 6, PATIENCE = 600, AGE = 1000;
  private final long heavyMillis;
  private long arrivals;
  private long turns;
  private int closedJobs;

  RunQueue(long heavyMillis) {
    this.heavyMillis = heavyMillis;
  }

  /** For a site that has its first work. */
  void open(Job job, long now) {
    // A flood of sites must make its asker heavy before it passes for everyone's backlog.
    usage.add(job.asker, waiting.size() > FLOOD_SITES ? 1 : 0, now);
    job.openedAt = Math.clamp(job.askedAt, now - AGE, now);
    if (job.isOnTrial(now)) {
      onTrial.add(job);
    }
  }

  /**
   * Warns the origin of each query that is in its first second, and is kept waiting. A site that has
   * had much work waits for smaller ones by design, so only the large sites ahead of it count.
   */
  void judgeTrials(long now) {
    onTrial.removeIf(job -> job.isClosed || !job.isOnTrial(now) || hasFailed(job, now));
  }

  private boolean hasFailed(Job job, long now) {
    if (!job.isQueued || job.equals(waiting.peek()) || job.hasTimeToSpare(now)) {
      return false;
    }
    countWait(job, now);
    boolean hasFailed =
        job.workedMillis > COUNTED
            ? waiting.stream().filter(each -> each.workedMillis > COUNTED && each.openedAt <= job.openedAt && !each.isClosed && !each.hasTimeToSpare(now)).count() > SENIORS
            : job.criticalPath.load().queuedMillis() > Math.min(job.allowedMillis(), 10_000) * PATIENCE / 10_000;
    if (hasFailed) {
      job.hasWarned = true;
      job.warn.run();
    }
    return hasFailed;
  }

  boolean isHeavy(Job job, long now) {
    return usage.isHeavy(job.asker, heavyMillis, now);
  }

  void add(Job job, long now) {
    if (!job.isQueued) {
      job.countedUntil = now;
      job.turnsAtArrival = turns;
      job.isQueued = true;
      job.arrival = arrivals++;
      job.rank = rankOf(job, now);
      waiting.add(job);
    }
  }

  private long rankOf(Job job, long now) {
    if (job.hasWarned && now - job.askedAt < 1100) {
      return job.openedAt + 2000 + MOST_DEBT_MILLIS;
    }
    if (job.hasTimeToSpare(now)) {
      return now + 2 * MOST_DEBT_MILLIS;
    }
    long debt = isHeavy(job, now) ? Math.max(heavyMillis, usage.of(job.asker, now)) : 0;
    return job.openedAt + STRETCH * job.workedMillis + Math.min(debt, MOST_DEBT_MILLIS);
  }

  /** A job whose site has closed must not wait for a turn, since nobody pays for its memory. */
  void closed(Job job, long now) {
    job.isClosed = true;
    // A sweep takes time for every job, so it waits until many have closed.
    if (job.isQueued && 2 * ++closedJobs > waiting.size()) {
      closedJobs = 0;
      waiting.removeIf(each -> each.isClosed);
    }
  }

  @Nullable Job next(long now) {
    while (waiting.poll() instanceof Job job) {
      // Many sites may have come before their asker's first ones showed it to be heavy.
      long rank = job.hasTimeToSpare(now) ? job.rank : rankOf(job, now);
      if (rank > job.rank) {
        job.rank = rank;
        waiting.add(job);
      } else {
        countWait(job, now);
        job.hasHadTurn = true;
        job.isQueued = false;
        turns++;
        return job;
      }
    }
    return null;
  }

  /** A wait counts only if another query had a turn in it, so a query alone is never queued. */
  void countWait(Job job, long now) {
    if (job.isQueued && turns > job.turnsAtArrival) {
      job.add(new Load(job.workedMillis > COUNTED ? 0 : now - job.countedUntil, 0));
      job.countedUntil = now;
    }
  }

  void countWork(Job job, long millis, long now) {
    job.workedMillis += millis;
    usage.add(job.asker, job.hasTimeToSpare(now) ? 0 : millis, now);
  }

  List<Job> waiting() {
    return waiting.stream().filter(job -> !job.isClosed).toList();
  }

  boolean hasLightWork(long now) {
    return waiting.peek() instanceof Job first && !isHeavy(first, now) && !first.hasTimeToSpare(now);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }
}
