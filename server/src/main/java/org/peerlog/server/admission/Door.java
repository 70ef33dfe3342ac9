package org.peerlog.server.admission;

/**
 * Bounds the trials that fail, since each costs the full node a frame or two. It only saves work.
 * It knows nothing of a query's size, so what it refuses is a fair sample.
 */
final class Door {
  private static final double MEMORY_MILLIS = 500;
  private static final double FAILURES_ALLOWED = 1.2;
  private static final double FAILURES_FOR_A_PASS = 0.4;

  double asked;
  int onTrial;
  private double passed;
  private double failed;
  private long countedAt;

  Door(long now) {
    countedAt = now;
  }

  Door at(long now) {
    double kept = StrictMath.exp((countedAt - now) / MEMORY_MILLIS);
    asked *= kept;
    passed *= kept;
    failed *= kept;
    countedAt = now;
    return this;
  }

  boolean hasFailures() {
    return failed > 0.1;
  }

  /** Those on trial are taken to fail as often as the last did. */
  boolean isShut() {
    return hasFailures() && failed * (1 + onTrial / (failed + passed)) > allowance();
  }

  void judged(boolean hasPassed) {
    passed += hasPassed ? 1 : 0;
    // The excess is capped, so that it opens again soon after a crowd has gone.
    failed = Math.min(failed + (hasPassed ? 0 : 1), 2 * allowance());
  }

  private double allowance() {
    return FAILURES_ALLOWED + FAILURES_FOR_A_PASS * passed;
  }
}
