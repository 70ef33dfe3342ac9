package org.peerlog.node.admission;

/**
 * The queue that one node's frames meet on their way to a worker here, in the network or in either
 * kernel. As in LEDBAT (RFC 6817), the least recent difference between the two clocks is taken for
 * their offset and the distance, and the rest is queueing.
 *
 * <p>Invariant: a delay counts only if every frame has met it for some time. The frames behind a
 * lost packet, or a pause, are late too, but they all arrive at once.
 */
final class LinkDelay {
  /** The least difference is kept for once or twice this long, so a longer route is soon usual. */
  private static final long PERIOD_MILLIS = 10_000;

  private static final int JITTER_MILLIS = 100;
  private static final long SAMPLE_MILLIS = 100;
  private static final int LASTING_SAMPLES = 3;

  /** A query waits in a link's queue at every visit, and in a run queue only at its first. */
  private static final int VISITS = 10;

  // Only the low 16 bits of the sender's clock are sent, so differences wrap around.
  private short least;
  private short leastOfPeriod;
  private long periodEndsAt = Long.MIN_VALUE;

  private int lateSamples;
  private long sampledAt;
  private int sampledMillis;

  /**
   * For each frame. Returns the backlog of a run queue that would hold a query up as much.
   *
   * @param unreadMillis how long the frame may have waited only because the worker was in a turn
   */
  int backlogMillis(short sentAt, long unreadMillis, long now) {
    short difference = (short) (now - sentAt);
    if (now >= periodEndsAt) {
      least = now - PERIOD_MILLIS >= periodEndsAt ? difference : leastOfPeriod;
      leastOfPeriod = difference;
      periodEndsAt = now + PERIOD_MILLIS;
    }
    least = lesser(least, difference);
    leastOfPeriod = lesser(leastOfPeriod, difference);
    int millis = (int) ((short) (difference - least) - unreadMillis - JITTER_MILLIS);
    if (millis <= 0) {
      lateSamples = 0;
    } else if (lateSamples == 0 || now - sampledAt >= SAMPLE_MILLIS) {
      lateSamples++;
      sampledAt = now;
      sampledMillis = millis;
    }
    return lateSamples < LASTING_SAMPLES ? 0 : VISITS * Math.min(millis, sampledMillis);
  }

  private static short lesser(short one, short other) {
    return (short) (one - other) < 0 ? one : other;
  }
}
