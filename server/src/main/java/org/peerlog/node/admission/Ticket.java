package org.peerlog.node.admission;

/**
 * One query's way through the {@link AdmissionQueue}. Guarded as that is, but for {@link
 * #progress}.
 */
final class Ticket {
  final Object auditor;
  final long arrivedAt;
  final long deadline;
  final Decision decision;

  /** Whether it came during a lasting overload, and so is not kept waiting. */
  boolean isHurried;

  long startedAt;

  double windowAtStart;
  int runningAtStart;

  boolean isConfirmed;

  /** Whether so many other queries were about that its delays can't be put down to itself. */
  boolean hadCompany;

  private volatile long queuedMillis;
  private volatile long heardAt;

  /** A query hears {@code refuse}, or else {@code admit} and then at most one of the two. */
  interface Decision {
    /** It may run, on {@link ProvisionalAdmission}. */
    void admit(Ticket ticket);

    /** It will not be refused now. */
    void confirm();

    void refuse();
  }

  Ticket(Object auditor, long millisLeft, Decision decision, long now) {
    this.auditor = auditor;
    this.arrivedAt = now;
    this.deadline = now + millisLeft;
    this.decision = decision;
    this.heardAt = now;
  }

  /** A site has reported. For the query's worker alone, which need not hold the lock. */
  void progress(long queuedSoFarMillis, long now) {
    // Others measured it, so it is not believed beyond what this node's own clock allows.
    queuedMillis =
        Math.clamp(queuedSoFarMillis, queuedMillis, Math.max(queuedMillis, now - startedAt));
    heardAt = now;
  }

  /** Before it started. */
  long waitedMillis() {
    return startedAt - arrivedAt;
  }

  long queuedMillis() {
    return queuedMillis;
  }

  long silentMillis(long now) {
    return now - Math.max(startedAt, heardAt);
  }

  long allowedMillis() {
    return deadline - arrivedAt;
  }
}
