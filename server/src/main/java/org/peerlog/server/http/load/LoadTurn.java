package org.peerlog.server.http.load;

import java.time.Duration;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.peer.process.LowPriority;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;

/**
 * One load's share of the node. Only a few long loads run at once, and the others wait before they
 * hold much memory. A short one, such as a revocation, never waits for them. A long one gives way
 * to queries. Confined to the load's own thread.
 */
final class LoadTurn implements Fuel.Payer, AutoCloseable {
  private static final int SHORT_LOAD_ROWS = 10_000;

  /** About a tenth of a second. */
  private static final int SHORT_LOAD_STEPS = 1_000_000;

  /** An upload that has waited this long for its client, in all, no longer keeps others waiting. */
  private static final long MOST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private final Exchange exchange;
  private final FairSemaphore.Permit permit;
  private boolean isLong;
  private long waitedNanos;
  private long steps;

  LoadTurn(Exchange exchange, FairSemaphore uploads) {
    this.exchange = exchange;
    this.permit = uploads.permitFor(exchange.asker());
  }

  boolean isLong() {
    return isLong;
  }

  /** Between two steps of work. It throws if the request is no longer wanted. */
  void checkWanted() {
    if (Thread.interrupted()) {
      throw exchange.whyInterrupted();
    }
  }

  /** A few rows may be costly to check. They wait for no turn, but give way to queries. */
  @Override
  public void pay(long work, long bytes) {
    if (bytes > 0) {
      exchange.memory().reserve(bytes);
    }
    if (steps <= SHORT_LOAD_STEPS && steps + work > SHORT_LOAD_STEPS) {
      LowPriority.lowerThisThread();
    }
    steps += work;
    checkWanted();
  }

  /** So many rows have arrived in all. It may wait. */
  void received(long rows) {
    if (rows > SHORT_LOAD_ROWS && !isLong) {
      isLong = true;
      LowPriority.lowerThisThread();
      try {
        var _ = permit.acquire(Long.MAX_VALUE);
      } catch (InterruptedException _) {
        throw exchange.whyInterrupted();
      }
    }
  }

  void waitedForClient(long nanos) {
    waitedNanos += isLong ? nanos : 0;
    if (waitedNanos > MOST_WAIT_NANOS) {
      close();
    }
  }

  /** The load goes on, if it has more to do, without keeping any other waiting. */
  @Override
  public void close() {
    permit.close();
  }
}
