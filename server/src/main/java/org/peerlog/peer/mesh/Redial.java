package org.peerlog.peer.mesh;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ThreadLocalRandom;
import org.peerlog.peer.mesh.socket.IoThread;

/** When a link that is down dials again: ever less often, with jitter. On the link's thread. */
final class Redial {
  private static final long SOONEST_NANOS = MILLISECONDS.toNanos(50);
  private static final long LATEST_NANOS = MILLISECONDS.toNanos(500);

  /** A refusal costs both ends a handshake, and takes a person to put right. */
  private static final long REFUSED_NANOS = MILLISECONDS.toNanos(2000);

  private final IoThread thread;
  private final Runnable dial;
  private long delayNanos = SOONEST_NANOS;
  private boolean isPlanned;

  Redial(IoThread thread, Runnable dial) {
    this.thread = thread;
    this.dial = dial;
  }

  void succeeded() {
    delayNanos = SOONEST_NANOS;
  }

  void failed(boolean refused) {
    delayNanos = refused ? REFUSED_NANOS : Math.min(2 * delayNanos, LATEST_NANOS);
  }

  /** Harmless to repeat. */
  void plan() {
    if (!isPlanned) {
      isPlanned = true;
      thread.after(
          ThreadLocalRandom.current().nextLong(delayNanos / 2, delayNanos),
          () -> {
            isPlanned = false;
            dial.run();
          });
    }
  }
}
