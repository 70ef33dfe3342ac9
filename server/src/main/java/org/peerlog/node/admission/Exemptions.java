package org.peerlog.node.admission;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few queries start although the node's {@link Window} is full, if another token's costly
 * queries shrank it. Workers give a heavy token's sites a queue of their own, so the queues that
 * such a token meets say little about those that others will meet.
 *
 * <p>A token is exempt while its own queries meet no queue. In a real overload they do, and so it
 * is not. One of which nothing is known may try, once a second. Guarded as the {@link
 * AdmissionQueue} is.
 */
final class Exemptions {
  private static final int MOST_RUNNING = 2;

  /** Below this pressure, a query is taken to have met no queue. */
  private static final double LOW_PRESSURE = 0.25;

  /** How long it is remembered what pressure a token last met. */
  private static final long EVIDENCE_MILLIS = 5000;

  /** How often a token about which nothing is known may be exempt. */
  private static final long PROBE_MILLIS = 1000;

  private record Evidence(boolean metNoQueue, long expiresAt) {}

  private final Map<Object, Evidence> evidence = new HashMap<>();
  private final Set<Ticket> running = new HashSet<>();

  /** The last token to shrink the node's window, if it did so with several costly queries. */
  private @Nullable Object costlyShrinker;

  private long nextProbeAt = Long.MIN_VALUE;

  boolean hasRoom() {
    return running.size() < MOST_RUNNING;
  }

  /** Returns whether the query is exempt. If so, it must start, and later {@link #leave}. */
  boolean take(Object token, Ticket ticket, long now) {
    if (costlyShrinker == null || costlyShrinker.equals(token)) {
      return false;
    }
    if (evidence.get(token) instanceof Evidence known) {
      return known.metNoQueue && running.add(ticket);
    }
    if (now < nextProbeAt) {
      return false;
    }
    nextProbeAt = now + PROBE_MILLIS;
    return running.add(ticket);
  }

  /**
   * @param pressure on the node's window, as a running query has met it so far
   * @param isCostly whether the token's own window is congested, by several costly queries at once
   */
  void report(Object token, double pressure, boolean isCostly, long now) {
    if (pressure > 1) {
      costlyShrinker = isCostly ? token : null;
    }
    if (pressure >= LOW_PRESSURE) {
      finished(token, pressure, now);
    }
  }

  /** Low pressure is believed only now, since a running query may have yet to report. */
  void finished(Object token, double pressure, long now) {
    evidence.put(token, new Evidence(pressure < LOW_PRESSURE, now + EVIDENCE_MILLIS));
  }

  /** Harmless for a query that was not exempt. */
  void leave(Ticket ticket) {
    running.remove(ticket);
  }

  void tick(long now) {
    evidence.values().removeIf(each -> each.expiresAt <= now);
  }
}
