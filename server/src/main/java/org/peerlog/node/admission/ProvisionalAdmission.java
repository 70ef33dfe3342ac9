package org.peerlog.node.admission;

/**
 * When a running query is sure of its place. Neither its size nor the queues on its way are known
 * before it runs, so in a crowd it runs unconfirmed: its client has been told nothing, and it can
 * still be refused if load turns out to make it late.
 *
 * <p>A query that is slow in itself must end with a verdict that says so, since asking again would
 * not help. So one that runs alone, or mostly without queueing, is confirmed.
 */
final class ProvisionalAdmission {
  /** So many queries at one node are a crowd. */
  static final int CROWD = 8;

  /** Long enough for the first queries of a surge to meet the rest. */
  private static final long LONE_TRIAL_MILLIS = 100;

  /** Long enough to have crossed the hubs. */
  private static final long TRIAL_MILLIS = 400;

  /** What a question and its answer may need on the way from and to a client, in a crowd. */
  private static final long MARGIN_MILLIS = 500;

  /** Load is to blame if it has taken a third of a query's time. */
  private static final int BLAME_SHARE = 3;

  enum Result {
    PASSED,
    FAILED,
    GOES_ON
  }

  private ProvisionalAdmission() {}

  /**
   * @param isCongested whether the origin is holding other queries back
   */
  static Result judge(Ticket ticket, boolean isCongested, long now) {
    long lost = ticket.waitedMillis() + ticket.queuedMillis();
    long tolerated = (now - ticket.arrivedAt) / BLAME_SHARE;

    // Silence may be a message in a queue, or a fault that the verdict should name.
    long silent = ticket.silentMillis(now);
    long margin =
        Math.clamp(ticket.allowedMillis() / 20, AdmissionQueue.TICK_MILLIS, MARGIN_MILLIS);
    if (ticket.deadline - now <= margin) {
      boolean isLoad = ticket.hadCompany && lost + (isCongested ? silent : 0) > tolerated;
      return isLoad ? Result.FAILED : Result.PASSED;
    }
    long ran = now - ticket.startedAt;
    boolean isSafe =
        ticket.hadCompany
            ? ran >= TRIAL_MILLIS && !isCongested && lost + silent <= tolerated
            : ran >= (silent <= tolerated ? LONE_TRIAL_MILLIS : TRIAL_MILLIS);
    return isSafe ? Result.PASSED : Result.GOES_ON;
  }
}
