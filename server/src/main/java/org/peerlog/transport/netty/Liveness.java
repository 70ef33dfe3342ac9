package org.peerlog.transport.netty;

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

  private final long patience;
  private State state = State.RESTING;
  private long stateSince;
  private long heardAt;
  private long unansweredBytes;
  private long unansweredSince;

  Liveness(long patience, long now) {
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
    if (unansweredBytes < BACKLOG_BYTES || now - unansweredSince < patience / 4) {
      return false;
    }
    unansweredBytes = 0;
    return true;
  }

  void wrote() {
    unansweredBytes = 0;
  }

  void ponged() {
    if (state == State.PINGED) {
      state = State.RESTING;
    }
  }

  Step step(long now) {
    long quiet = now - heardAt;
    return switch (state) {
      case RESTING -> Step.REST;
      case ASKED -> {
        // While bytes keep coming there is no hurry, so a busy link pays one ping each patience.
        if (quiet < patience / 7 && now - stateSince < patience) {
          yield Step.WAIT;
        }
        state = State.PINGED;
        stateSince = now;
        yield Step.PING;
      }
      case PINGED -> Math.min(quiet, now - stateSince) >= patience ? Step.GIVE_UP : Step.WAIT;
    };
  }
}
