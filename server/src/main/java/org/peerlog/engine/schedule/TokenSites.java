package org.peerlog.engine.schedule;

/**
 * What one token's open sites at one worker come to. By its use of time alone, a token that sends a
 * volley of costly queries would be in everyone's way for about a second. These sums show it
 * sooner.
 */
final class TokenSites {
  /** One large query is ordinary use, so no site counts for more than this. */
  private static final long MOST_SITE_MILLIS = 2 * Job.LARGE_MILLIS;

  /** So many sites that have had no turn are a volley. */
  private static final int VOLLEY_NEW_SITES = 32;

  private long workedMillis;
  private int open;
  private int awaitingFirstTurn;

  void add(Job job) {
    count(job, 1);
  }

  void remove(Job job) {
    count(job, -1);
  }

  private void count(Job job, int sign) {
    open += sign;
    workedMillis += sign * Math.min(job.workedMillis, MOST_SITE_MILLIS);
    awaitingFirstTurn += job.hasHadTurn ? 0 : sign;
  }

  boolean isEmpty() {
    return open == 0;
  }

  long workedMillis() {
    return workedMillis;
  }

  /** Whether its new sites are many, and at least half of a queue of this length. */
  boolean fills(int queued) {
    return awaitingFirstTurn >= Math.max(VOLLEY_NEW_SITES, queued / 2);
  }
}
