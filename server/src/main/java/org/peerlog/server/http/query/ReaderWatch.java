package org.peerlog.server.http.query;

import io.vertx.core.Vertx;
import java.time.Duration;
import org.peerlog.server.http.exchange.Exchange;

/** Times an answer's waits for its client to read. It is confined to the event loop. */
final class ReaderWatch {
  static final long NO_TIMER = -1;

  private final Exchange exchange;
  private final Vertx vertx;
  private final Runnable onStopped;

  private long clientTimer = NO_TIMER;
  private long blockedAtNanos;
  private long blockedNanos;

  ReaderWatch(Exchange exchange, Vertx vertx, Runnable onStopped) {
    this.exchange = exchange;
    this.vertx = vertx;
    this.onStopped = onStopped;
  }

  void hasRead() {
    blockedNanos += clientTimer == NO_TIMER ? 0 : System.nanoTime() - blockedAtNanos;
    vertx.cancelTimer(clientTimer);
    clientTimer = NO_TIMER;
  }

  void await(Duration patience) {
    if (clientTimer == NO_TIMER) {
      blockedAtNanos = System.nanoTime();
      watchClient(patience);
    }
  }

  boolean isAwaited() {
    return clientTimer != NO_TIMER;
  }

  /** Of the waits that are over. */
  Duration timeAwaited() {
    return Duration.ofNanos(blockedNanos);
  }

  void stop() {
    vertx.cancelTimer(clientTimer);
  }

  private void watchClient(Duration left) {
    clientTimer =
        vertx.setTimer(
            Math.max(1, left.toMillis()),
            _ -> {
              Duration more = exchange.client().patienceLeftForReading();
              if (more.isPositive()) {
                watchClient(more);
              } else {
                onStopped.run();
              }
            });
  }
}
