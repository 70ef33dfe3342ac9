package org.peerlog.node.admission;

import org.peerlog.engine.api.Load;
import org.peerlog.fairness.Asker;

/**
 * One query's way through the {@link AdmissionQueue}, and the load that it has met. Guarded as that
 * queue is, but for {@link #progress}.
 */
final class Ticket {
  /** A query is costly once its longest chain has worked for this long. */
  private static final long COSTLY_MILLIS = 100;

  private static final long SHORT_TRIAL_MILLIS = 100;

  /** As late as is safe, so that as many departures as possible have been seen. */
  private static final long KEPT_MILLIS = 750;

  private static final long LAST_CHANCE_MILLIS = 950;

  final Asker asker;
  final long toleratedMillis;
  final Decision decision;

  long arrivedAt;
  long deadline;

  /** The soonest that its client's own deadline may be. Load must have it refused by then. */
  long earliestDeadline;

  long startedAt;
  boolean isConfirmed;

  /** Whether it came in an overload that was known, and was found room all the same. */
  boolean hasPlace;

  /** Whether it has been kept at the end of its trial, and so counts as admitted work. */
  boolean isKept;

  /** Whether a node has said that it is too busy for this query. */
  boolean wasWarned;

  /** Whether its origin has had hardly any other query to work on, ever since it started. */
  boolean isAlone = true;

  /** Whether it has shrunk its token's window. */
  boolean isCharged;

  /** Whether it has met a fault. Set by its worker, which need not hold the lock. */
  volatile boolean hasStartedOver;

  private volatile Load load = Load.NONE;

  /** A query hears {@code refuse}, or else {@code admit} and then at most one of the two. */
  interface Decision {
    /** It may run, but its client must be told nothing yet. */
    void admit();

    /** It will not be refused now. */
    void confirm();

    void refuse();

    /** Whether its client would be sent anything, were it confirmed. */
    default boolean hasSomethingToSend() {
      return true;
    }
  }

  Ticket(long query, Asker asker, long arrivedAt, long deadline, Decision decision) {
    this.asker = asker;
    this.arrivedAt = arrivedAt;
    this.deadline = deadline;
    earliestDeadline = deadline;
    this.decision = decision;
    toleratedMillis = Load.toleratedMillis(query, allowedMillis());
  }

  /**
   * It may have come so much earlier than it was read, so every decision falls that much sooner.
   */
  void backdate(long millis) {
    arrivedAt -= millis;
    deadline -= millis;
  }

  /** A site has reported. For the query's worker alone, which need not hold the lock. */
  void progress(Load reported) {
    load = load.worst(reported);
  }

  /** Whether it may still be refused without that being a miss. */
  boolean isOnTrial(long now) {
    return !isConfirmed && now - arrivedAt <= Load.TRIAL_MILLIS;
  }

  boolean isAtEndOfTrial(long now) {
    return isOnTrial(now) && now - arrivedAt >= Load.JUDGED_MILLIS;
  }

  boolean isDueToBeKept(long now) {
    return !isKept && now - arrivedAt >= KEPT_MILLIS;
  }

  /** Whether a refusal could still reach its client in its first second, if only just. */
  boolean mayStillBeRefused(long now) {
    return !isConfirmed && now - arrivedAt <= LAST_CHANCE_MILLIS;
  }

  /** Whether its trial is ending, and was so much of its time that a slow one can't be made up. */
  boolean cannotCatchUp(long now) {
    return isAtEndOfTrial(now) && allowedMillis() < 4 * Load.TRIAL_MILLIS;
  }

  boolean isCostly() {
    return load.workedMillis() > COSTLY_MILLIS;
  }

  /** A costly query on an idle node works but does not wait, and so holds up nobody. */
  boolean holdsOthersUp(long now) {
    return isCostly() && 2 * queuedMillis(now) > COSTLY_MILLIS;
  }

  /**
   * Whether it has shown that it is not stuck in a queue that it has yet to report. A large query
   * that is being worked on shows that soon, and gains from streaming its rows. Silence shows it
   * only if no other queries are about. A node that has just started can't tell that yet.
   */
  boolean isUnlikelyToBeQueued(boolean isCold, long now) {
    long ran = now - startedAt;
    boolean isWorking = load.workedMillis() > ran / 3;
    return (isWorking && isAlone && !isCold)
        ? ran >= SHORT_TRIAL_MILLIS
        : (isWorking || isAlone) && !isOnTrial(now);
  }

  /** The time that it has spent waiting for other queries, before and after its start. */
  long lostMillis(long now) {
    return startedAt - arrivedAt + queuedMillis(now);
  }

  /** Positive if it has spent over a third of its running time waiting for others. */
  long excessQueuedMillis(long now) {
    return 3 * queuedMillis(now) - (now - startedAt);
  }

  long allowedMillis() {
    return deadline - arrivedAt;
  }

  /** Others measured it, so it is not believed beyond what this node's own clock allows. */
  long queuedMillis(long now) {
    return Math.min(load.queuedMillis(), now - startedAt);
  }
}
