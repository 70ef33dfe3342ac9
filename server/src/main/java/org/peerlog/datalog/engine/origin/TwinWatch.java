package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.Set;
import org.peerlog.datalog.engine.wire.Message;

/**
 * Says when a query that has minutes should leave its usual twin for the other. It begins at the
 * usual one, which has the tokens of what it has kept. It leaves only if a visit has waited for
 * seconds at that node, which is full, and the other then says that it has time to spare. See
 * journal/leaving-a-full-twin.md.
 *
 * <p>Invariant: a query leaves one of two twins at most once, so it never swings between them. One
 * that alone keeps a node busy stays, since each of its visits is answered in a moment.
 */
final class TwinWatch {
  /** The time that makes a walk long, over this, is the least between looks: usually 3 s. */
  private static final int LEAST_GAP_DIVISOR = 40;

  /** A move costs the visits that are out, so an older query looks less often. */
  private static final int AGE_PER_GAP = 32;

  /** No attempt has this number, so no other poll has. */
  private static final int NO_ATTEMPT = -1;

  private final CoordinatorContext context;
  private final long query;
  private final RoutePlanner routePlanner;
  private final ResultCollector results;
  private final long startedAt;

  /** Those that were out at the last look. */
  private Set<VisitQueues.Out> earlier = Set.of();

  /** By each node that has been polled since then, the twin that holds the query up. */
  private final Int2IntMap polled = new Int2IntOpenHashMap(0);

  private long looksAt;

  TwinWatch(
      CoordinatorContext context, long query, RoutePlanner routePlanner, ResultCollector results) {
    this.context = context;
    this.query = query;
    this.routePlanner = routePlanner;
    this.results = results;
    startedAt = context.nowMillis();
    looksAt = routePlanner.hasMinutes ? lookAfter(startedAt) : Long.MAX_VALUE;
  }

  /**
   * Polls the twin of each full node that has owed one reply since the last look. It needs no
   * alarm, since a query wakes at least once a second.
   */
  void look(Attempt attempt, long now) {
    if (now < looksAt) {
      return;
    }
    looksAt = lookAfter(now);
    polled.clear();
    for (VisitQueues.Out visit : attempt.visitsOut()) {
      int twin = context.health().twinOfFull(visit.node(), context.directory(), now);
      if (earlier.contains(visit)
          && twin != TwinLoads.NO_TWIN
          && routePlanner.mayMoveTo(twin)
          && !polled.containsKey(twin)) {
        polled.put(twin, visit.node());
        var poll = new Message.Poll(query, NO_ATTEMPT, visit.calls().peers().getFirst());
        results.addFrame(context.send(twin, poll));
      }
    }
    earlier = new ReferenceOpenHashSet<>(attempt.visitsOut());
  }

  /**
   * Takes the reply to any poll. Returns the node that the routes avoid from now on, and that the
   * attempt should be made again without; or -1.
   */
  int leave(int replier, Message.Serving serving, Attempt attempt, long now) {
    if (serving.attempt() != NO_ATTEMPT || !polled.containsKey(replier)) {
      return -1;
    }
    int full = polled.remove(replier);
    return context.health().hasTimeToSpare(replier, now)
            && attempt.millisAtStake(now) <= (now - startedAt) / Hedging.AGE_DIVISOR
            && routePlanner.move(full, replier)
        ? full
        : -1;
  }

  /** Origins look at different times, so each sees the load of those that have moved before it. */
  private long lookAfter(long now) {
    long least = 1L + context.limits().longWalkMillis() / LEAST_GAP_DIVISOR;
    long gap = Math.max(least, (now - startedAt) / AGE_PER_GAP);
    return now + gap + Math.floorMod(HashCommon.mix(query + now), gap);
  }
}
