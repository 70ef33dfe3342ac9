package org.peerlog.server.admission;

import java.util.Collection;
import org.peerlog.datalog.engine.api.Queries;

/**
 * Judges the queries that allow only a few seconds by how fast this origin's queries have just been
 * ending. By Little's law, one takes about as long as the open ones need at that pace. That needs
 * no price and no word of a backlog, so it holds in an overload's first seconds, before there is
 * either.
 *
 * <p>Invariant: it never objects while only a few queries are open. So some always end, and a pace
 * that has fallen can rise again.
 *
 * <p>Not thread-safe, and has no clock of its own.
 */
final class Pace {
  /** A query with less time than this has used a quarter of it by its last chance. */
  static final long SHORT_DEADLINE_MILLIS = 3200;

  /** A second's pace says too little of a longer time, which is left to the books. */
  static final long LONGEST_DEADLINE_MILLIS = 2 * SHORT_DEADLINE_MILLIS;

  /** Some queries are larger than the mean, and more are still arriving. */
  private static final double MARGIN = 2.5;

  /** The door lets in this share of what could just be kept. */
  private static final double DOOR_SHARE = 0.8;

  private static final int FEW = 4;

  private final Collection<RunningQuery> running;
  private final int workers;
  private final Rate answers = new Rate();
  private final Rate shortAnswers = new Rate();
  private final Rate refusals = new Rate();
  private long crowdedSince;

  /**
   * @param running a view of the origin's running queries
   */
  Pace(Collection<RunningQuery> running, int workers) {
    this.running = running;
    this.workers = workers;
  }

  void answered(RunningQuery query, long now) {
    answers.add(now);
    if (isShort(query)) {
      shortAnswers.add(now);
    }
  }

  void refused(long now) {
    crowdedSince = isRefusingACrowd(now) ? crowdedSince : now;
    refusals.add(now);
  }

  /**
   * Whether a query at its last chance should be refused.
   *
   * @param unstarted how many that have a place must start before it
   */
  boolean isTooSlowFor(RunningQuery query, int unstarted, long now) {
    return isTooSlow(query, unstarted, (query.deadline - now) / MARGIN, now);
  }

  /**
   * The door: whether a new query in a crowd would probably be refused at its last chance. If too
   * many such start, none ends by then, and all their work is lost. It stays open for a burst,
   * since the pace before that says nothing of what can be done.
   *
   * @param isLoaded if so, a short query must end by its last chance
   */
  boolean wouldStartInVain(RunningQuery query, int unstarted, boolean isLoaded, long now) {
    if (!isRefusingACrowd(now)
        || now - crowdedSince < Queries.LAST_CHANCE_MILLIS
        || query.ticket().account.shape.isLocal) {
      return false;
    }
    if (isLoaded && isShort(query)) {
      long open = running.stream().filter(Pace::isShort).count();
      return open >= (long) FEW * workers
          && open > shortAnswers.within(DOOR_SHARE * Queries.LAST_CHANCE_MILLIS, now);
    }
    long leftAtLastChance = query.allowedMillis() - Queries.LAST_CHANCE_MILLIS;
    return isTooSlow(query, unstarted + 1, DOOR_SHARE * leftAtLastChance / MARGIN, now);
  }

  private boolean isRefusingACrowd(long now) {
    return refusals.perSecond(now) >= Admissions.CROWD_QUERIES;
  }

  /** Queries that only have far to go are no crowd, however many they are. */
  private boolean isTooSlow(RunningQuery query, int others, double millis, long now) {
    int open = running.size() + others;
    return query.allowedMillis() < LONGEST_DEADLINE_MILLIS
        && open >= Admissions.CROWD_QUERIES
        && open > answers.within(millis, now)
        && running.stream().filter(each -> each.hasQueued(now)).limit(FEW).count() == FEW;
  }

  /** A local query waits for one turn, and so is quick even in a crowd. */
  private static boolean isShort(RunningQuery query) {
    return query.allowedMillis() < SHORT_DEADLINE_MILLIS && !query.ticket().account.shape.isLocal;
  }

  /** A mean over about the last second. */
  private static final class Rate {
    private double perSecond;
    private long countedAt;

    void add(long now) {
      perSecond = perSecond(now) + 1;
      countedAt = now;
    }

    double perSecond(long now) {
      return perSecond * StrictMath.exp(Math.min(0, countedAt - now) / 1000.0);
    }

    double within(double millis, long now) {
      return perSecond(now) * millis / 1000;
    }
  }
}
