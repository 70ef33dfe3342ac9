package org.peerlog.http.query;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The answers that clients have not read yet, and one budget for them all. The engine is never made
 * to wait for a client, since its tables at every peer would wait too.
 *
 * <p>Invariant: when the budget is spent, the answer furthest behind pays, not the one that happens
 * to be written next.
 */
final class Backlog {
  private final long budgetBytes;
  private final Map<AnswerStream, Long> bytesBehind = new HashMap<>();
  private volatile long totalBytes;

  Backlog(long budgetBytes, MeterRegistry metrics) {
    this.budgetBytes = budgetBytes;
    Gauge.builder("peerlog.http.backlog.bytes", this, backlog -> backlog.totalBytes)
        .register(metrics);
  }

  /** Notes how far behind a stream's client is now. */
  synchronized void update(AnswerStream stream, long bytes) {
    Long before = bytes == 0 ? bytesBehind.remove(stream) : bytesBehind.put(stream, bytes);
    long total = totalBytes + bytes - (before == null ? 0 : before);
    if (total > budgetBytes) {
      AnswerStream worst =
          Collections.max(bytesBehind.entrySet(), Map.Entry.comparingByValue()).getKey();
      total -= requireNonNull(bytesBehind.remove(worst));
      worst.evict();
    }
    totalBytes = total;
  }
}
