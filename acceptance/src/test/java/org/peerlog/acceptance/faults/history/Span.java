package org.peerlog.acceptance.faults.history;

import java.time.Duration;

/** From one moment to another on the recorder's clock. */
public record Span(Duration from, Duration to) {
  public Duration length() {
    return to.minus(from);
  }

  public boolean overlaps(Span other) {
    return from.compareTo(other.to) <= 0 && other.from.compareTo(to) <= 0;
  }

  public boolean contains(Span other) {
    return from.compareTo(other.from) <= 0 && other.to.compareTo(to) <= 0;
  }

  public boolean precedes(Span other) {
    return to.compareTo(other.from) < 0;
  }

  public static String seconds(Duration time) {
    return "%.3f s".formatted(time.toNanos() / 1e9);
  }

  @Override
  public String toString() {
    return seconds(from) + " to " + seconds(to);
  }
}
