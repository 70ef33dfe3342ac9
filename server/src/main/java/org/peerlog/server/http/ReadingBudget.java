package org.peerlog.server.http;

/** A share of an event loop's time, for reading queries that will mostly be refused. */
final class ReadingBudget {
  /** The most time that can be saved up, or owed after a read that met a pause. */
  private static final double MOST_CARRIED_MILLIS = 250;

  private final int timePerReading;
  private double paidUntil = Double.NEGATIVE_INFINITY;

  /**
   * @param timePerReading 10 for a tenth of the time
   */
  ReadingBudget(int timePerReading) {
    this.timePerReading = timePerReading;
  }

  boolean isSpent(long now) {
    return now < paidUntil;
  }

  void spend(double millis, long now) {
    double from = Math.max(paidUntil, now - MOST_CARRIED_MILLIS);
    paidUntil = Math.min(from + timePerReading * millis, now + MOST_CARRIED_MILLIS);
  }
}
