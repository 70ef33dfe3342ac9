package org.peerlog.http.load;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.peerlog.http.exchange.Exchange;
import org.peerlog.http.exchange.FairSemaphore;

/**
 * One load's share of the node. Only a few long loads run at once, and the others wait before they
 * hold much memory. A short one, such as a revocation, never waits for them.
 */
final class LoadTurn implements AutoCloseable {
  private static final int SHORT_LOAD_ROWS = 10_000;

  /** An upload that has waited this long for its client, in all, no longer keeps others waiting. */
  private static final long MOST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SLICE_NANOS = Duration.ofMillis(4).toNanos();

  /**
   * A virtual thread keeps its carrier until it blocks. One that only yields is often run again at
   * once, and on one core that kept queries from being parsed for seconds.
   */
  private static final long BREAK_NANOS = 50_000;

  private final Exchange exchange;
  private final FairSemaphore.Permit permit;
  private boolean isLong;
  private long waitedNanos;
  private long sliceStartNanos = System.nanoTime();

  LoadTurn(Exchange exchange, FairSemaphore uploads) {
    this.exchange = exchange;
    this.permit = uploads.permitFor(exchange.asker());
  }

  /** Between two steps of work. It throws if the request is no longer wanted. */
  void pause() {
    if (Thread.interrupted()) {
      throw exchange.whyInterrupted();
    }
    if (System.nanoTime() - sliceStartNanos > SLICE_NANOS) {
      LockSupport.parkNanos(BREAK_NANOS);
      sliceStartNanos = System.nanoTime();
    }
  }

  /** So many rows have arrived in all. It may wait. */
  void received(long rows) {
    if (rows > SHORT_LOAD_ROWS && !isLong) {
      isLong = true;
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
