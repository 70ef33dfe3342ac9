package org.peerlog.node.admission;

/**
 * Whether far more queries come to this origin than it can serve, and how many it has shown that it
 * can finish in their first second. It counts, where a {@link Book} estimates: a price knows
 * nothing of nodes that are new, share their cores, or slow down as they fill.
 *
 * <p>Invariant: refusals begin a surge only among dozens of queries, and only if they are a third
 * of all replies and meet more than one member. So a burst that fits begins none, nor does a light
 * load behind a fault, or one member's flood. The refusals that it causes itself keep it going only
 * for a bounded time.
 *
 * <p>Not thread-safe, and has no clock of its own.
 */
final class Surge {
  private static final int MANY_QUERIES = 32;
  private static final int SEVERAL_REFUSALS = 4;
  private static final int ANSWERS_FOR_EACH_REFUSAL = 2;
  private static final double MEMORY_MILLIS = 1000;
  private static final long LONGEST_MILLIS = 15_000;

  /** The mean time that leaves most queries inside their last chance of a prompt refusal. */
  private static final double QUICK_MILLIS = 300;

  private final int workers;
  private double justRefused;
  private double justEnded;
  private int lastRefusedMember;
  private long countedAt;
  private long lastsUntil = Long.MIN_VALUE;
  private long mayLastUntil = Long.MIN_VALUE;

  Surge(int workers, long now) {
    this.workers = workers;
    countedAt = now;
  }

  void begin(long now) {
    lastsUntil = now + WaitingList.OVERLOAD_MILLIS;
    mayLastUntil = now + LONGEST_MILLIS;
  }

  /**
   * @param open how many of this origin's queries run or wait
   * @param isBusy whether this node's workers have just been
   */
  void refused(Reason reason, int member, int open, boolean isBusy, long now) {
    if (member == lastRefusedMember) {
      return;
    }
    lastRefusedMember = member;
    fade(now);
    if (++justRefused < Math.max(SEVERAL_REFUSALS, justEnded / ANSWERS_FOR_EACH_REFUSAL)) {
      return;
    }
    if (reason != Reason.SURGE && Math.min(open, 2 * justRefused) + justRefused >= MANY_QUERIES) {
      begin(now);
    } else if (isOn(now) && isBusy) {
      lastsUntil = Math.min(now + WaitingList.OVERLOAD_MILLIS, mayLastUntil);
    }
  }

  void ended(long now) {
    fade(now);
    justEnded++;
  }

  boolean isOn(long now) {
    return now < lastsUntil;
  }

  /** How many open queries would be quick, at the pace at which they have just ended. */
  int quickPlaces(long now) {
    fade(now);
    return workers + (int) (justEnded * QUICK_MILLIS / MEMORY_MILLIS);
  }

  private void fade(long now) {
    double kept = StrictMath.exp((countedAt - now) / MEMORY_MILLIS);
    justRefused *= kept;
    justEnded *= kept;
    countedAt = now;
  }
}
