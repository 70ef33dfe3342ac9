package org.peerlog.server.http.exchange;

import java.time.Duration;
import java.util.function.Supplier;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryLimitException;

/**
 * Pays for one request's parsing, planning or explaining. The memory comes from the request's
 * account. The time comes in slices of a few milliseconds, between which other requests get their
 * turns, and the work ends if it is no longer wanted.
 */
final class Computation implements Fuel.Payer {
  private static final long SLICE_NANOS = Duration.ofMillis(4).toNanos();
  private static final long STEPS_BETWEEN_CLOCK_READINGS = 1024;

  private final Exchange exchange;
  private final FairSemaphore.Permit permit;
  private final Duration deadline;
  private long bytesLeft;
  private long patienceNanos;
  private long steps;
  private long sliceStartNanos;
  private long workedNanos;

  /**
   * @param deadline counted from the request's arrival
   * @param patience how long it may wait for its turns, in all, before it is refused
   */
  Computation(
      Exchange exchange,
      FairSemaphore.Permit permit,
      Duration deadline,
      Duration patience,
      long mostBytes) {
    this.exchange = exchange;
    this.permit = permit;
    this.deadline = deadline;
    this.patienceNanos = patience.toNanos();
    this.bytesLeft = mostBytes;
  }

  <T> T run(Supplier<T> work) {
    try (permit) {
      awaitTurn();
      return Fuel.paidBy(this, work);
    }
  }

  @Override
  public void pay(long moreSteps, long bytes) {
    bytesLeft -= bytes;
    if (bytesLeft < 0) {
      throw MemoryLimitException.tooLarge();
    }
    exchange.memory().reserve(bytes);
    steps += moreSteps;
    if (steps >= STEPS_BETWEEN_CLOCK_READINGS) {
      steps = 0;
      long nanos = System.nanoTime() - sliceStartNanos;
      if (nanos >= SLICE_NANOS) {
        workedNanos += nanos;
        endSlice();
      }
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread runs until it blocks or yields.
  private void endSlice() {
    if (exchange.sinceArrival().compareTo(deadline) > 0) {
      throw late();
    }
    permit.close();
    Thread.yield();
    awaitTurn();
  }

  /** If it mostly waited, then load made it late, and not its own size. */
  private RuntimeException late() {
    return workedNanos < deadline.toNanos() / 2
        ? Refusal.busy(Duration.ofSeconds(1))
        : new DeadlineException();
  }

  private void awaitTurn() {
    long began = System.nanoTime();
    try {
      if (!permit.acquire(
          Math.min(patienceNanos, deadline.minus(exchange.sinceArrival()).toNanos()))) {
        throw late();
      }
    } catch (InterruptedException _) {
      throw exchange.whyInterrupted();
    }
    sliceStartNanos = System.nanoTime();
    patienceNanos -= sliceStartNanos - began;
  }
}
