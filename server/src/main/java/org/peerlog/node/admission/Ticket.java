package org.peerlog.node.admission;

import org.peerlog.engine.api.Load;

/**
 * One query's way through the {@link AdmissionQueue}, and the pressure that it has met. Guarded as
 * that queue is, but for {@link #progress}.
 */
final class Ticket {
  /** A standing queue of this length at a worker keeps it busy, and delays nobody for long. */
  private static final double TARGET_QUEUE_LENGTH = 12;

  /** Nor should a query spend more than this share of its time in queues. */
  private static final int QUEUED_SHARE = 4;

  /** For a query that load has made late, whatever it has reported. */
  static final double LATE_PRESSURE = QUEUED_SHARE;

  /** One query's word for a queue, which another member may have made up, counts no more. */
  private static final double MOST_NODE_PRESSURE = 8;

  /** How long one query may compete with others for workers before its token pays for it. */
  private static final double TARGET_COMPETING_MILLIS = 100;

  /**
   * An audit may take some 60 hops, so it can't afford more than this share of its time for one.
   */
  private static final int HOP_SHARE = 100;

  private static final long LEAST_HOP_MILLIS = 100;

  private static final long SHORT_TRIAL_MILLIS = 100;
  private static final long LONG_TRIAL_MILLIS = 1000;

  final long arrivedAt;
  final long deadline;
  final Decision decision;

  long startedAt;
  boolean isConfirmed;

  private volatile Load load = Load.NONE;

  /** A query hears {@code refuse}, or else {@code admit} and then at most one of the two. */
  interface Decision {
    /** It may run, but its client must be told nothing yet. */
    void admit(Ticket ticket);

    /** It will not be refused now. */
    void confirm();

    void refuse();
  }

  Ticket(long millisLeft, Decision decision, long now) {
    this.arrivedAt = now;
    this.deadline = now + millisLeft;
    this.decision = decision;
  }

  /** A site has reported. For the query's worker alone, which need not hold the lock. */
  void progress(Load reported) {
    load = load.worst(reported);
  }

  /**
   * For the node's window: how short of capacity the nodes that it needs have been. The length of a
   * queue usually shows that first, but a short queue of very slow work can make a query late too.
   */
  double nodePressure(long now) {
    double byLength = load.queueLength() / TARGET_QUEUE_LENGTH;
    double byTime = (double) queuedMillis(now) * QUEUED_SHARE / Math.max(1000, allowedMillis());
    return Math.min(MOST_NODE_PRESSURE, Math.max(byLength, byTime));
  }

  /**
   * For its token's window. A costly query on an idle node works but does not wait, and a cheap one
   * on a busy node waits but hardly works. Only one that does both is holding others up.
   */
  double tokenPressure(long now) {
    return Math.min(queuedMillis(now), load.workedMillis()) / TARGET_COMPETING_MILLIS;
  }

  /**
   * For the node's window, once it has finished: a last resort for a queue in the network, which no
   * worker sees. It is zero until the mean hop takes half of what can be afforded.
   */
  double networkPressure(int hops, long now) {
    double inTransit = now - startedAt - load.queuedMillis() - load.workedMillis();
    long affordable = (hops + 1L) * Math.max(LEAST_HOP_MILLIS, allowedMillis() / HOP_SHARE);
    return Math.clamp(2 * inTransit / affordable - 1, 0, MOST_NODE_PRESSURE);
  }

  /**
   * Whether it has shown that it is not stuck in a queue that it has yet to report. A large query
   * that is being worked on shows that soon, and gains from streaming its rows. Silence shows it
   * only if few other queries are about.
   */
  boolean hasShownItself(boolean isQuiet, long now) {
    long ran = now - startedAt;
    return load.workedMillis() > ran / 3
        ? ran >= SHORT_TRIAL_MILLIS
        : ran >= LONG_TRIAL_MILLIS && isQuiet;
  }

  /** The time that it has spent waiting for other queries, before and after its start. */
  long lostMillis(long now) {
    return startedAt - arrivedAt + queuedMillis(now);
  }

  long allowedMillis() {
    return deadline - arrivedAt;
  }

  /** Others measured it, so it is not believed beyond what this node's own clock allows. */
  private long queuedMillis(long now) {
    return Math.min(load.queuedMillis(), now - startedAt);
  }
}
