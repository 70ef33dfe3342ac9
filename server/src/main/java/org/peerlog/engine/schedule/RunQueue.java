package org.peerlog.engine.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Load;
import org.peerlog.fairness.Asker;
import org.peerlog.fairness.FairQueue;
import org.peerlog.fairness.Usage;

/**
 * Decides whose turn it is at one worker, and measures the {@link Backlog}. Sites wait in lanes,
 * which share the worker's time while they compete.
 *
 * <ul>
 *   <li><em>Small</em> sites go in the order in which their queries reached this node, so a query
 *       that was admitted does not wait behind newcomers. The order rests on this node's own clock,
 *       so a member gains nothing by lying about a query's age.
 *   <li><em>Large</em> sites go in the same order, so that of too many some finish. They have as
 *       much time as the small ones, whose sixty hops therefore do not each wait behind them. But
 *       while a few of them cause a backlog, they have only a quarter as much.
 *   <li>The sites of {@linkplain Usage#isHeavy heavy askers} have a quarter as much, however many
 *       they are, and share it as a {@link FairQueue} says.
 * </ul>
 *
 * <p>A large or heavy site that has used much of its time belongs to a query that was admitted, so
 * newcomers must not keep it waiting. It moves to one of two more lanes, which are shared by asker.
 *
 * <ul>
 *   <li><em>Starved</em> sites have had little work, and probably need little more. They have as
 *       much time as the small ones.
 *   <li><em>Overdue</em> sites have had much. They have twice as much time as the small ones.
 * </ul>
 *
 * <p>Until a token proves heavy, the work that its {@link TokenSites} have had moves each of them
 * back in its lane, by at most half a second.
 */
final class RunQueue {
  private static final long HALF_LIFE_MILLIS = 1500;

  private static final int USUAL_PRICE = 2;

  /** A heavy asker's frames take about as long again, and that time is charged to no lane. */
  private static final int HEAVY_PRICE = 4 * USUAL_PRICE;

  /** Behind so many small sites, each new one costs its asker a millisecond at once. */
  private static final int FLOOD_SITES = 512;

  /** A light site counts as younger by this many times the work that its token's sites have had. */
  private static final int SETBACK_PER_WORK = 8;

  private static final long MOST_SETBACK_MILLIS = 500;

  /** A site with little work is starved once it has used this share of its time. */
  private static final double STARVED_SHARE = 0.2;

  /**
   * A large site is overdue once it has used this share of its time. That lengthens the small
   * sites' queue and so gets new queries refused, which is right only if it may be late.
   */
  private static final double OVERDUE_SHARE = 0.6;

  /** A heavy asker's site has had much less until then. */
  private static final double HEAVY_OVERDUE_SHARE = 0.3;

  /** See {@link #keepsItsPlace}. */
  private static final long KEPT_MILLIS = 3000;

  /**
   * A light lane owes the others no more than this, since those who ran up the debt may be gone.
   */
  private static final long MOST_DEBT_MILLIS = 20;

  /** Among no more heavy tokens than this, the least served does not wait for long. */
  private static final int FEW_TOKENS = 8;

  /** A longer queue is an overload, whatever the size of its sites. */
  private static final int MODEST_SITES = 40;

  /** A sweep visits every site of a lane, so there is none more often than this. */
  private static final long HEAVY_SWEEP_MILLIS = 25;

  private static final long AGE_SWEEP_MILLIS = 100;

  private final Usage usage = new Usage(HALF_LIFE_MILLIS);
  private final Map<Asker, TokenSites> byToken = new HashMap<>();

  private final Lane.InOrder small = new Lane.InOrder(USUAL_PRICE);
  private final Lane.InOrder large = new Lane.InOrder(USUAL_PRICE);
  private final Lane.ByAsker heavy = new Lane.ByAsker(HEAVY_PRICE, usage);

  // No usage is added, so askers take turns: an admitted query's share must not depend on the past.
  private final Lane overdue = new Lane.ByAsker(USUAL_PRICE / 2, new Usage(Long.MAX_VALUE));
  private final Lane starved = new Lane.ByAsker(USUAL_PRICE, new Usage(Long.MAX_VALUE));

  private final List<Lane> lanes = List.of(small, large, heavy, overdue, starved);

  private final Backlog backlog = new Backlog();
  private final Backlog heavyBacklog = new Backlog();

  private final long heavyMillis;
  private @Nullable Asker lastVolley;
  private long arrivals;
  private long turns;
  private int closedJobs;

  /** Whether an asker may have turned heavy since the small lane was last swept. */
  private boolean hasHeavyNews;

  private long nextHeavySweepAt = Long.MIN_VALUE;
  private long nextAgeSweepAt = Long.MIN_VALUE;

  RunQueue(long heavyMillis) {
    this.heavyMillis = heavyMillis;
  }

  /** For a site that has its first work. Returns where it is counted until its first turn. */
  Backlog open(Job job, long now) {
    // A flood of sites must make its asker heavy before it passes for everyone's backlog.
    usage.add(job.asker, small.size() > FLOOD_SITES ? 1 : 0, now);
    if (tokenOf(job).fills(small.size())) {
      lastVolley = job.asker;
      if (backlog.lastedMillis(now) > 0) {
        makeHeavy(job.asker, now);
      }
    }
    job.openedAt = now;
    job.backlog = isHeavy(job, now) ? heavyBacklog : backlog;
    job.backlog.arrive(now);
    hasHeavyNews |= job.backlog == heavyBacklog;
    return job.backlog;
  }

  /** For at least one half-life. */
  private void makeHeavy(Asker asker, long now) {
    usage.add(asker, 2 * heavyMillis - usage.of(asker, now), now);
  }

  private TokenSites tokenOf(Job job) {
    if (job.token == null) {
      job.token = byToken.computeIfAbsent(job.asker, _ -> new TokenSites());
      job.token.add(job);
    }
    return job.token;
  }

  /** The lasting wait for a new site, unless its asker is heavy. */
  int backlogMillis(long now) {
    // Sites that came before their asker proved heavy must get nobody refused.
    if (now >= nextHeavySweepAt && backlog.lastingMillis(Long.MAX_VALUE, now) > 0) {
      if (fillerOfSmallLane(now) instanceof Asker flood) {
        makeHeavy(flood, now);
        hasHeavyNews = true;
      }
      if (hasHeavyNews) {
        hasHeavyNews = false;
        nextHeavySweepAt = now + HEAVY_SWEEP_MILLIS;
        move(small, job -> isHeavy(job, now), now);
      }
    }
    return backlog.lastingMillis(Long.MAX_VALUE, now);
  }

  /** A volley may all have come before its queue had lasted, and so passed {@link #open}. */
  private @Nullable Asker fillerOfSmallLane(long now) {
    return lastVolley != null
            && byToken.get(lastVolley) instanceof TokenSites sites
            && sites.fills(small.size())
            && !usage.isHeavy(lastVolley, heavyMillis, now)
        ? lastVolley
        : null;
  }

  /** The lasting wait for this new site. A heavy member's modest token would go first. */
  int waitFor(Job job, long now) {
    if (!isHeavy(job, now)) {
      return backlogMillis(now);
    }
    long tokens = heavy.sites.tokens();
    boolean isModest =
        2 * tokens * usage.of(job.asker, now) < usage.ofMember(job.asker.member(), now);
    long mostAhead = isModest ? 0 : tokens * heavy.sites.sizeOf(job.asker);
    return heavyBacklog.lastingMillis(tokens > FEW_TOKENS ? Long.MAX_VALUE : mostAhead, now);
  }

  /** The site's query is about to be refused, so others go first, and it is in nobody's way. */
  void putOff(Job job, long now) {
    job.leaveBacklog(false, now);
    job.openedAt = now + Load.TRIAL_MILLIS;
  }

  boolean isHeavy(Job job, long now) {
    return usage.isHeavy(job.asker, heavyMillis, now) && !keepsItsPlace(job, now);
  }

  /**
   * Among many large queries, the oldest makes its asker heavy just by being served first. If each
   * then gave way, none would finish. So a member's main query keeps its place for a while.
   */
  private boolean keepsItsPlace(Job job, long now) {
    return large.size() > FEW_TOKENS
        && job.workedMillis < KEPT_MILLIS
        && 2 * job.workedMillis > usage.ofMember(job.asker.member(), now);
  }

  void add(Job job, long now) {
    if (job.isQueued) {
      return;
    }
    job.countedUntil = now;
    job.turnsAtArrival = turns;
    job.isQueued = true;
    var _ = tokenOf(job);
    enqueue(job, now);
  }

  /** A job whose site has closed must not wait for a turn, since nobody pays for its memory. */
  void closed(Job job, long now) {
    job.isClosed = true;
    job.leaveBacklog(false, now);
    if (job.token instanceof TokenSites token) {
      job.token = null;
      token.remove(job);
      if (token.isEmpty()) {
        byToken.remove(job.asker);
      }
    }
    // A sweep takes time for every job, so it waits until many have closed.
    if (job.isQueued && 2 * ++closedJobs > size()) {
      closedJobs = 0;
      lanes.forEach(lane -> lane.removeIf(each -> each.isClosed));
    }
  }

  private void enqueue(Job job, long now) {
    job.arrival = arrivals++;
    job.wasHeavyAt = job.lane == heavy || job.lane == overdue ? now : job.wasHeavyAt;
    job.lane = laneFor(job, now);
    // Work moves a site back, so that a token's large query lets its small ones pass.
    if (job.lane == heavy) {
      job.dueAt =
          job.openedAt + Math.clamp(now + Job.LARGE_MILLIS - job.openedAt, 0, 2 * job.workedMillis);
    } else if (job.lane == starved) {
      job.dueAt = job.openedAt + SETBACK_PER_WORK * job.workedMillis;
    } else {
      job.dueAt = job.lane == overdue ? job.openedAt : dueAt(job);
    }
    job.lane.add(job);
  }

  private Lane laneFor(Job job, long now) {
    Lane usual = isHeavy(job, now) ? heavy : job.isLarge() ? large : small;
    if (usual == small || now - job.openedAt < Load.TRIAL_MILLIS) {
      return usual;
    } else if (!job.isLong()) {
      return job.hasUsed(STARVED_SHARE, now) ? starved : usual;
    }
    return job.hasUsed(usual == heavy ? HEAVY_OVERDUE_SHARE : OVERDUE_SHARE, now) ? overdue : usual;
  }

  private void move(Lane from, Predicate<Job> moves, long now) {
    List<Job> moving = new ArrayList<>();
    from.removeIf(job -> moves.test(job) && moving.add(job));
    moving.sort(Lane.ORDER);
    moving.forEach(job -> requeue(job, now));
  }

  /** For a site that has been taken from its lane without a turn. It is counted where it waits. */
  private void requeue(Job job, long now) {
    enqueue(job, now);
    if (job.lane != small && job.backlog == backlog && isHeavy(job, now)) {
      job.leaveBacklog(false, now);
      job.backlog = heavyBacklog;
      heavyBacklog.arrive(now);
    }
  }

  /** A light site's place. One that has been heavy has lost the place that it first had. */
  private long dueAt(Job job) {
    long worked = job.token != null ? job.token.workedMillis() : 0;
    worked -= job.lane == small ? job.workedMillis : 0;
    return Math.max(job.openedAt, job.wasHeavyAt)
        + Math.min(SETBACK_PER_WORK * worked, MOST_SETBACK_MILLIS);
  }

  private boolean isMisplaced(Job job, long now) {
    return isHeavy(job, now) || dueAt(job) > job.dueAt + Job.LARGE_MILLIS;
  }

  @Nullable Job next(long now) {
    if (now >= nextAgeSweepAt && large.size() + heavy.size() > 0) {
      nextAgeSweepAt = now + AGE_SWEEP_MILLIS;
      Predicate<Job> isOld = job -> laneFor(job, now) == starved || laneFor(job, now) == overdue;
      move(large, isOld, now);
      move(heavy, isOld, now);
    }
    requeueMisplaced(small, now);
    requeueMisplaced(large, now);
    Lane chosen = null;
    for (Lane lane : lanes) {
      chosen = lane.size() > 0 && (chosen == null || lane.charged < chosen.charged) ? lane : chosen;
    }
    if (chosen == null) {
      return null;
    }
    for (Lane lane : lanes) { // A lane saves nothing up while it is empty.
      boolean mustRepay = lane != small && small.size() > 0 && (lane == heavy || lane.size() > 0);
      long most = mustRepay ? Long.MAX_VALUE : chosen.charged + USUAL_PRICE * MOST_DEBT_MILLIS;
      lane.charged = Math.clamp(lane.charged, chosen.charged, most);
    }
    Job next = chosen.poll(now);
    if (next != null) {
      countWait(next, now);
      next.leaveBacklog(true, now);
      next.recount(() -> next.hasHadTurn = true);
      next.isQueued = false;
      turns++;
    }
    return next;
  }

  /** Many sites may have come before their asker's first ones showed it to be heavy. */
  private void requeueMisplaced(Lane.InOrder lane, long now) {
    while (lane.sites.peek() instanceof Job first && isMisplaced(first, now)) {
      requeue(lane.sites.remove(), now);
    }
  }

  /** A wait counts only if another query had a turn in it, so a query alone is never queued. */
  void countWait(Job job, long now) {
    if (job.isQueued && turns > job.turnsAtArrival) {
      job.add(new Load(now - job.countedUntil, 0));
      job.countedUntil = now;
    }
  }

  void countWork(Job job, long millis, long now) {
    job.add(new Load(0, millis));
    job.recount(() -> job.workedMillis += millis);
    usage.add(job.asker, millis, now);
    hasHeavyNews |= usage.isHeavy(job.asker, heavyMillis, now);
    // A turn that is enough to make its asker heavy is not held against the others in its lane.
    if (job.lane != null && (job.lane instanceof Lane.ByAsker || millis < heavyMillis)) {
      boolean standsAside = job.lane == large && isBacklogDueToAFewLargeSites(now);
      job.lane.charged += (standsAside ? HEAVY_PRICE : job.lane.price) * millis;
    }
  }

  /**
   * Such a backlog would get a light load refused, though those sites have seconds to spare. In an
   * overload they must keep their share, or the worker would only take in more than it can finish.
   */
  private boolean isBacklogDueToAFewLargeSites(long now) {
    return large.size() <= FEW_TOKENS && size() <= MODEST_SITES && backlog.lastedMillis(now) > 0;
  }

  boolean hasLightWork() {
    return small.size() + large.size() > 0;
  }

  boolean isEmpty() {
    return size() == 0;
  }

  private int size() {
    return small.size() + large.size() + heavy.size() + overdue.size() + starved.size();
  }
}
