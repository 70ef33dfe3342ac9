package org.peerlog.peer.mesh;

/**
 * The failure detector of one connection. It has no clock of its own; times are in nanoseconds.
 *
 * <p>Invariant: only a pong ends a probe, since only a pong proves that our frames arrived; but any
 * byte from the other end postpones the verdict, since a pong may be behind a long backlog.
 */
final class Liveness {
  enum Step {
    REST,
    WAIT,
    PING,
    GIVE_UP
  }

  private enum State {
    RESTING,
    ASKED,
    PINGED
  }

  /** Less than this cannot be a backlog worth telling the sender about. */
  private static final int BACKLOG_BYTES = 4096;

  /** A link that is probed without pause is pinged once in so many suspicions. */
  private static final int BUSY_PING_GAP = 4;

  /** A pong is late if it takes two round trips, and this fraction of a suspicion. */
  private static final int LATE_DIVISOR = 25;

  /** Of the last eight. A pause or a lost packet makes only one late. */
  private static final int MOST_LATE_PONGS = 4;

  private final long suspicion;
  private final long patience;
  private State state = State.RESTING;
  private long stateSince;
  private long heardAt;
  private long unansweredBytes;
  private long unansweredSince;
  private boolean isUnheard;

  /** Whether the last ping followed a silence. */
  private boolean wasQuiet;

  /** The least so far, and no more than a suspicion, so that stalls do not pass for distance. */
  private long roundTrip;

  private boolean hasPonged;

  /** A bit for each of the last eight. */
  private volatile int latePongs;

  /** Unlike the least pong, it is known before the first ping, and follows a change of route. */
  private long kernelRoundTrip;

  /** No slowness of the other process adds to this. It is 0 if unknown. */
  private long kernelsLeast;

  Liveness(long suspicion, long patience, long now) {
    this.suspicion = suspicion;
    this.patience = patience;
    this.heardAt = now;
  }

  void ask(long now) {
    if (state == State.RESTING) {
      state = State.ASKED;
      stateSince = now;
    }
  }

  /**
   * Returns whether to tell the other end that we are reading. It cannot see that for itself: the
   * kernels and the network between us may hold many seconds' worth.
   */
  boolean heard(int bytes, long now) {
    heardAt = now;
    if (unansweredBytes == 0) {
      unansweredSince = now;
    }
    unansweredBytes += bytes;
    if (unansweredBytes < BACKLOG_BYTES
        || now - unansweredSince < Math.min(suspicion / 2, patience / 4)) {
      return false;
    }
    unansweredBytes = 0;
    return true;
  }

  void wrote() {
    unansweredBytes = 0;
  }

  void kernelMeasured(long roundTripNow) {
    kernelRoundTrip = Math.min(roundTripNow, suspicion);
  }

  void kernelMeasuredLeast(long leastRoundTrip) {
    kernelsLeast = leastRoundTrip;
  }

  void ponged(long now) {
    if (state == State.PINGED) {
      state = State.RESTING;
      isUnheard = false;
      roundTrip = Math.min(hasPonged ? roundTrip : suspicion, now - stateSince);
      hasPonged = true;
      long distance = kernelsLeast > 0 ? kernelsLeast : roundTrip;
      int earlier = latePongs << 1 & 0xFF;
      latePongs =
          now - stateSince > 2 * distance + suspicion / LATE_DIVISOR ? earlier | 1 : earlier;
    }
  }

  /** From any thread. */
  boolean isLagging() {
    return Integer.bitCount(latePongs) > MOST_LATE_PONGS;
  }

  /**
   * Whether the next ping should not wait for a silence. A node that runs only in bursts would
   * otherwise be pinged just before each, and seem prompt.
   */
  private boolean mayLag() {
    return (wasQuiet || (latePongs & 1) != 0) && !isLagging();
  }

  /** The other end suspects us. The cut may be one-way, so until a pong its bytes allay nothing. */
  void unheard() {
    isUnheard = true;
  }

  /** One round trip is for the ping, and one is for sending a lost packet again. */
  boolean isSuspect(long now) {
    return state == State.PINGED
        && (isUnheard ? now - stateSince : silence(now))
            >= suspicion + 2 * Math.max(roundTrip, kernelRoundTrip);
  }

  Step step(long now) {
    return switch (state) {
      case RESTING -> Step.REST;
      case ASKED -> {
        // While bytes keep coming there is no hurry, so a busy link is seldom pinged.
        boolean isQuiet = now - heardAt >= suspicion / 2;
        if (!isUnheard && !isQuiet && !mayLag() && now - stateSince < BUSY_PING_GAP * suspicion) {
          yield Step.WAIT;
        }
        wasQuiet = isQuiet;
        state = State.PINGED;
        stateSince = now;
        yield Step.PING;
      }
      case PINGED -> silence(now) >= patience ? Step.GIVE_UP : Step.WAIT;
    };
  }

  private long silence(long now) {
    return Math.min(now - heardAt, now - stateSince);
  }
}
