package org.peerlog.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Virtual time, in nanoseconds. Events due at the same moment run in the order they were made. */
final class Scheduler {
  static final long MICROSECOND = 1_000;
  static final long MILLISECOND = 1_000 * MICROSECOND;
  static final long SECOND = 1_000 * MILLISECOND;

  private record Event(long time, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time == other.time
          ? Long.compare(number, other.number)
          : Long.compare(time, other.time);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final boolean tracing;
  private long now;
  private long made;

  Scheduler(boolean tracing) {
    this.tracing = tracing;
  }

  long now() {
    return now;
  }

  void after(long delay, Runnable action) {
    events.add(new Event(now + delay, made++, action));
  }

  /** Stops early once {@code done} holds. */
  void runUntil(long time, BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      if (events.isEmpty() || events.element().time() > time) {
        now = Math.max(now, time);
        return;
      }
      Event event = events.remove();
      now = event.time();
      event.action().run();
    }
  }

  void trace(Supplier<String> line) {
    if (tracing) {
      System.out.printf("%12.3f ms  %s%n", (double) now / MILLISECOND, line.get());
    }
  }
}
