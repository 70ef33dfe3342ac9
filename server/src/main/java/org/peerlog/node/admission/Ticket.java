package org.peerlog.node.admission;

/**
 * One query's way through the {@link AdmissionQueue}. Guarded as that is, but for {@link
 * #progress}.
 */
final class Ticket {
  /** A query's target for queueing is this share of its time, within limits. */
  private static final int TARGET_SHARE = 40;

  private static final long LEAST_TARGET_MILLIS = 50;
  private static final long MOST_TARGET_MILLIS = 500;

  /** However long one query queues, it takes no more places than this from a window. */
  private static final double MOST_PLACES = 7;

  final Object token;
  final long arrivedAt;
  final long deadline;
  final Decision decision;

  long startedAt;
  boolean isConfirmed;

  private double placesTaken;
  private volatile long queuedMillis;

  /** A query hears {@code refuse}, or else {@code admit} and then at most one of the two. */
  interface Decision {
    /** It may run, but its client must be told nothing yet. */
    void admit(Ticket ticket);

    /** It will not be refused now. */
    void confirm();

    void refuse();
  }

  Ticket(Object token, long millisLeft, Decision decision, long now) {
    this.token = token;
    this.arrivedAt = now;
    this.deadline = now + millisLeft;
    this.decision = decision;
  }

  /** A site has reported. For the query's worker alone, which need not hold the lock. */
  void progress(long queuedSoFarMillis, long now) {
    // Others measured it, so it is not believed beyond what this node's own clock allows.
    queuedMillis = Math.max(queuedMillis, Math.min(queuedSoFarMillis, now - startedAt));
  }

  /** One for each multiple of its target that it has queued, after the first; each counted once. */
  double newPlacesToTake() {
    double before = placesTaken;
    placesTaken = Math.clamp(targetsQueued() - 1, before, MOST_PLACES);
    return placesTaken - before;
  }

  /** At its end: one if it did not queue at all, and none if it queued for its target. */
  double placesToAdd() {
    return Math.max(0, 1 - targetsQueued());
  }

  double slowHops(int hops, long now) {
    double perHop = (now - startedAt - queuedMillis) / (hops + 1.0);
    return Math.max(-1, 2 * (1 - perHop / Math.max(100, allowedMillis() / 100)));
  }

  /** The time that load has cost it, before and after its start. */
  long lostMillis() {
    return startedAt - arrivedAt + queuedMillis;
  }

  long allowedMillis() {
    return deadline - arrivedAt;
  }

  private double targetsQueued() {
    return (double) queuedMillis
        / Math.clamp(allowedMillis() / TARGET_SHARE, LEAST_TARGET_MILLIS, MOST_TARGET_MILLIS);
  }
}
