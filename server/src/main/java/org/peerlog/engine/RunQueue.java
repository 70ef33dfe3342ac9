package org.peerlog.engine;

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
  private int closedSlots;

  /** Whether an asker may have turned heavy since the small lane was last swept. */
  private boolean hasHeavyNews;

  private long nextHeavySweepAt = Long.MIN_VALUE;
  private long nextAgeSweepAt = Long.MIN_VALUE;

  RunQueue(long heavyMillis) {
    this.heavyMillis = heavyMillis;
  }

  /** For a site that has its first work. Returns where it is counted until its first turn. */
  Backlog open(SiteSlot slot, long now) {
    // A flood of sites must make its asker heavy before it passes for everyone's backlog.
    usage.add(slot.asker, small.size() > FLOOD_SITES ? 1 : 0, now);
    if (tokenOf(slot).fills(small.size())) {
      lastVolley = slot.asker;
      if (backlog.lastedMillis(now) > 0) {
        makeHeavy(slot.asker, now);
      }
    }
    slot.openedAt = now;
    slot.backlog = isHeavy(slot, now) ? heavyBacklog : backlog;
    slot.backlog.arrive(now);
    hasHeavyNews |= slot.backlog == heavyBacklog;
    return slot.backlog;
  }

  /** For at least one half-life. */
  private void makeHeavy(Asker asker, long now) {
    usage.add(asker, 2 * heavyMillis - usage.of(asker, now), now);
  }

  private TokenSites tokenOf(SiteSlot slot) {
    if (slot.token == null) {
      slot.token = byToken.computeIfAbsent(slot.asker, _ -> new TokenSites());
      slot.token.add(slot);
    }
    return slot.token;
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
        move(small, slot -> isHeavy(slot, now), now);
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
  int waitFor(SiteSlot slot, long now) {
    if (!isHeavy(slot, now)) {
      return backlogMillis(now);
    }
    long tokens = heavy.sites.tokens();
    boolean isModest =
        2 * tokens * usage.of(slot.asker, now) < usage.ofMember(slot.asker.member(), now);
    long mostAhead = isModest ? 0 : tokens * heavy.sites.sizeOf(slot.asker);
    return heavyBacklog.lastingMillis(tokens > FEW_TOKENS ? Long.MAX_VALUE : mostAhead, now);
  }

  /** The site's query is about to be refused, so others go first, and it is in nobody's way. */
  void putOff(SiteSlot slot, long now) {
    slot.leaveBacklog(false, now);
    slot.openedAt = now + Load.TRIAL_MILLIS;
  }

  boolean isHeavy(SiteSlot slot, long now) {
    return usage.isHeavy(slot.asker, heavyMillis, now) && !keepsItsPlace(slot, now);
  }

  /**
   * Among many large queries, the oldest makes its asker heavy just by being served first. If each
   * then gave way, none would finish. So a member's main query keeps its place for a while.
   */
  private boolean keepsItsPlace(SiteSlot slot, long now) {
    return large.size() > FEW_TOKENS
        && slot.workedMillis < KEPT_MILLIS
        && 2 * slot.workedMillis > usage.ofMember(slot.asker.member(), now);
  }

  void add(SiteSlot slot, long now) {
    if (slot.isQueued) {
      return;
    }
    slot.countedUntil = now;
    slot.turnsAtArrival = turns;
    slot.isQueued = true;
    var _ = tokenOf(slot);
    enqueue(slot, now);
  }

  /** A slot whose site has closed must not wait for a turn, since nobody pays for its memory. */
  void closed(SiteSlot slot, long now) {
    slot.leaveBacklog(false, now);
    if (slot.token instanceof TokenSites token) {
      slot.token = null;
      token.remove(slot);
      if (token.isEmpty()) {
        byToken.remove(slot.asker);
      }
    }
    // A sweep takes time for every slot, so it waits until many have closed.
    if (slot.isQueued && 2 * ++closedSlots > size()) {
      closedSlots = 0;
      lanes.forEach(lane -> lane.removeIf(each -> each.site == null && each.reports.isEmpty()));
    }
  }

  private void enqueue(SiteSlot slot, long now) {
    slot.arrival = arrivals++;
    slot.wasHeavyAt = slot.lane == heavy || slot.lane == overdue ? now : slot.wasHeavyAt;
    slot.lane = laneFor(slot, now);
    // Work moves a site back, so that a token's large query lets its small ones pass.
    if (slot.lane == heavy) {
      slot.dueAt =
          slot.openedAt
              + Math.clamp(now + SiteSlot.LARGE_MILLIS - slot.openedAt, 0, 2 * slot.workedMillis);
    } else if (slot.lane == starved) {
      slot.dueAt = slot.openedAt + SETBACK_PER_WORK * slot.workedMillis;
    } else {
      slot.dueAt = slot.lane == overdue ? slot.openedAt : dueAt(slot);
    }
    slot.lane.add(slot);
  }

  private Lane laneFor(SiteSlot slot, long now) {
    Lane usual = isHeavy(slot, now) ? heavy : slot.isLarge() ? large : small;
    if (usual == small || now - slot.openedAt < Load.TRIAL_MILLIS) {
      return usual;
    } else if (!slot.isLong()) {
      return slot.hasUsed(STARVED_SHARE, now) ? starved : usual;
    }
    return slot.hasUsed(usual == heavy ? HEAVY_OVERDUE_SHARE : OVERDUE_SHARE, now)
        ? overdue
        : usual;
  }

  private void move(Lane from, Predicate<SiteSlot> moves, long now) {
    List<SiteSlot> moving = new ArrayList<>();
    from.removeIf(slot -> moves.test(slot) && moving.add(slot));
    moving.sort(Lane.ORDER);
    moving.forEach(slot -> requeue(slot, now));
  }

  /** For a site that has been taken from its lane without a turn. It is counted where it waits. */
  private void requeue(SiteSlot slot, long now) {
    enqueue(slot, now);
    if (slot.lane != small && slot.backlog == backlog && isHeavy(slot, now)) {
      slot.leaveBacklog(false, now);
      slot.backlog = heavyBacklog;
      heavyBacklog.arrive(now);
    }
  }

  /** A light site's place. One that has been heavy has lost the place that it first had. */
  private long dueAt(SiteSlot slot) {
    long worked = slot.token != null ? slot.token.workedMillis() : 0;
    worked -= slot.lane == small ? slot.workedMillis : 0;
    return Math.max(slot.openedAt, slot.wasHeavyAt)
        + Math.min(SETBACK_PER_WORK * worked, MOST_SETBACK_MILLIS);
  }

  private boolean isMisplaced(SiteSlot slot, long now) {
    return isHeavy(slot, now) || dueAt(slot) > slot.dueAt + SiteSlot.LARGE_MILLIS;
  }

  @Nullable SiteSlot next(long now) {
    if (now >= nextAgeSweepAt && large.size() + heavy.size() > 0) {
      nextAgeSweepAt = now + AGE_SWEEP_MILLIS;
      Predicate<SiteSlot> isOld =
          slot -> laneFor(slot, now) == starved || laneFor(slot, now) == overdue;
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
    SiteSlot next = chosen.poll(now);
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
    while (lane.sites.peek() instanceof SiteSlot first && isMisplaced(first, now)) {
      requeue(lane.sites.remove(), now);
    }
  }

  /** A wait counts only if another query had a turn in it, so a query alone is never queued. */
  void countWait(SiteSlot slot, long now) {
    if (slot.isQueued && turns > slot.turnsAtArrival) {
      slot.add(new Load(now - slot.countedUntil, 0));
      slot.countedUntil = now;
    }
  }

  void countWork(SiteSlot slot, long millis, long now) {
    slot.add(new Load(0, millis));
    slot.recount(() -> slot.workedMillis += millis);
    usage.add(slot.asker, millis, now);
    hasHeavyNews |= usage.isHeavy(slot.asker, heavyMillis, now);
    // A turn that is enough to make its asker heavy is not held against the others in its lane.
    if (slot.lane != null && (slot.lane instanceof Lane.ByAsker || millis < heavyMillis)) {
      boolean standsAside = slot.lane == large && isBacklogDueToAFewLargeSites(now);
      slot.lane.charged += (standsAside ? HEAVY_PRICE : slot.lane.price) * millis;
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
