package org.peerlog.client;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * When to ask a refused query again. The Python client and the console have the same rule. See
 * journal/asking-again.md.
 *
 * <p>Invariant: never sooner than the node has asked, and with some of the deadline left. Beyond
 * that, pauses double, since a node takes a token that is refused too often for a flood. But they
 * stay under a quarter of the time left, which is about as much work as a full node holds, so it
 * does not rest while its clients wait.
 */
public final class Backoff {
  private static final long LEAST_PAUSE_MILLIS = 100;

  private Backoff() {}

  /** Sleeps for the next {@link #pause}. Returns false, at once, if the refusal stands. */
  static boolean waitOut(Duration retryAfter, long startNanos, Duration deadline)
      throws InterruptedIOException {
    Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
    double draw = ThreadLocalRandom.current().nextDouble();
    Optional<Duration> pause = pause(retryAfter, waited, deadline, draw);
    if (pause.isEmpty()) {
      return false;
    }
    try {
      Thread.sleep(pause.get());
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  /**
   * Empty if the refusal stands.
   *
   * @param waited since the first try
   * @param draw from 0 to 1, so that those who were refused together do not come back together
   */
  public static Optional<Duration> pause(
      Duration retryAfter, Duration waited, Duration deadline, double draw) {
    long left = deadline.minus(waited).toMillis();
    long asked = Math.max(LEAST_PAUSE_MILLIS, retryAfter.toMillis());
    long pause = (long) (Math.max(asked, Math.min(waited.toMillis(), left / 6)) * (1 + draw / 2));
    return left - pause > deadline.toMillis() / 16
        ? Optional.of(Duration.ofMillis(pause))
        : Optional.empty();
  }
}
