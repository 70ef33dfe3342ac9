package org.peerlog.server.admission;

/**
 * The queue that one node's frames meet on their way to a worker here, in the network or in either
 * kernel. As in LEDBAT (RFC 6817), the least recent difference between the two clocks is taken for
 * their offset and the distance, and the rest is queueing.
 *
 * <p>Invariant: a delay counts only if every frame has met it for some time, and it has not simply
 * stepped to a new level. The frames behind a lost packet, or a pause, are late too, but they all
 * arrive at once, after a silence, whereas a full link keeps delivering. A longer route adds the
 * same to each frame, whereas a queue builds up.
 */
final class LinkDelay {
  /** The least difference is kept for once or twice this long, so a longer route is soon usual. */
  private static final long PERIOD_MILLIS = 10_000;

  private static final int JITTER_MILLIS = 100;

  /**
   * A link that has just been full shows short queues too, or it would be full and idle by turns.
   */
  private static final int JITTER_IF_FULL_MILLIS = 40;

  private static final long FULL_MILLIS = 2000;
  private static final long SAMPLE_MILLIS = 100;
  private static final int LASTING_SAMPLES = 3;

  /** Late frames are probably resent if their sender has little to send, or silences part them. */
  private static final int LASTING_SAMPLES_IF_IN_DOUBT = 30;

  /** The least time after which Linux sends a packet again. */
  private static final long RESEND_MILLIS = 200;

  /** A query waits in a link's queue at every visit, and in a run queue only at its first. */
  private static final int VISITS = 10;

  // Only the low 16 bits of the sender's clock are sent, so differences wrap around.
  private short least;
  private short leastOfPeriod;
  private long periodEndsAt = Long.MIN_VALUE;

  private short previous;

  /** Whether every late frame so far has had about the delay {@link #step}, which came at once. */
  private boolean isStep;

  private short step;
  private int lateSamples;
  private int lateSamplesAtSilence;
  private long fullUntil = Long.MIN_VALUE;
  private long heardAt;
  private long sampledAt;
  private int sampledMillis;

  /**
   * For each frame. Returns the backlog of a run queue that would hold a query up as much.
   *
   * @param unreadMillis how long the frame may have waited only because the worker was in a turn
   * @param isSenderIdle whether the sender says that it has had hardly any work of late
   */
  int backlogMillis(short sentAt, long unreadMillis, boolean isSenderIdle, long now) {
    short difference = (short) (now - sentAt);
    if (now >= periodEndsAt) {
      least = now - PERIOD_MILLIS >= periodEndsAt ? difference : leastOfPeriod;
      leastOfPeriod = difference;
      periodEndsAt = now + PERIOD_MILLIS;
    }
    least = lesser(least, difference);
    leastOfPeriod = lesser(leastOfPeriod, difference);
    boolean isFull = now < fullUntil;
    int millis =
        (int)
            ((short) (difference - least)
                - unreadMillis
                - (isFull ? JITTER_IF_FULL_MILLIS : JITTER_MILLIS));
    if (lateSamples == 0) {
      isStep = !isFull && !isAbout(difference, previous);
      step = difference;
    }
    isStep &= isAbout(difference, step);
    previous = difference;
    if (lateSamples == 0 || now - heardAt >= RESEND_MILLIS) {
      lateSamplesAtSilence = lateSamples;
    }
    heardAt = now;
    if (millis <= 0) {
      lateSamples = 0;
    } else if (lateSamples == 0 || now - sampledAt >= SAMPLE_MILLIS) {
      lateSamples++;
      sampledAt = now;
      sampledMillis = millis;
    }
    if (isStep && lateSamples == LASTING_SAMPLES) {
      least = step;
      leastOfPeriod = step;
      lateSamples = 0;
    }
    boolean isLasting =
        lateSamples >= LASTING_SAMPLES_IF_IN_DOUBT
            || (!isSenderIdle && lateSamples - lateSamplesAtSilence >= LASTING_SAMPLES);
    fullUntil = isLasting ? now + FULL_MILLIS : fullUntil;
    return isLasting ? VISITS * Math.min(millis, sampledMillis) : 0;
  }

  /** How much longer than the quickest the last frame took. */
  int lastDelayMillis() {
    return (short) (previous - least);
  }

  private static boolean isAbout(short one, short other) {
    return Math.abs((short) (one - other)) <= JITTER_MILLIS / 2;
  }

  private static short lesser(short one, short other) {
    return (short) (one - other) < 0 ? one : other;
  }
}
