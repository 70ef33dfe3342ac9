package org.peerlog.engine.origin;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes the large rounds of one engine's queries leave together. Their bundles for a node then
 * share one write to a socket, and so do that node's reports. The more queries an origin has under
 * way, the less each costs it and its suppliers.
 *
 * <p>Invariant: a round waits only while another query's large round is out, and no longer than it
 * said it would. Rounds that left together come back together, so most waits are short.
 */
public final class SharedRounds {
  /** The estimate of the round trip rises by this much with each round that was slower. */
  private static final double DRIFT_MILLIS = 0.125;

  private final Set<Member> out = new LinkedHashSet<>();
  private final Set<Member> waiting = new LinkedHashSet<>();
  private long leavesBy = Long.MAX_VALUE;
  private double roundTripMillis = Integer.MAX_VALUE;

  /** One attempt's rounds. */
  final class Member {
    private final long query;
    private final LongSupplier roundEndsAt;
    private boolean hasWaited;

    private Member(long query, LongSupplier roundEndsAt) {
      this.query = query;
      this.roundEndsAt = roundEndsAt;
    }

    /** Its next round is ready. Returns false if that has had its wait, and should leave now. */
    boolean waitUntil(long latest) {
      if (!hasWaited) {
        out.remove(this);
        waiting.add(this);
        leavesBy = Math.min(leavesBy, latest);
      }
      return !hasWaited;
    }

    boolean isWaiting() {
      return waiting.contains(this);
    }

    void left(boolean isLarge) {
      withdraw();
      if (isLarge) {
        out.add(this);
      }
    }

    void withdraw() {
      hasWaited = false;
      out.remove(this);
      if (waiting.remove(this) && waiting.isEmpty()) {
        leavesBy = Long.MAX_VALUE;
      }
    }
  }

  Member newMember(long query, LongSupplier roundEndsAt) {
    return new Member(query, roundEndsAt);
  }

  /** Half of the nodes of some round have replied within this time. */
  void halfReplied(long millis) {
    roundTripMillis = Math.min((double) millis, roundTripMillis + DRIFT_MILLIS);
  }

  /** The network's own delay, as the quickest of the recent rounds showed it. */
  long roundTripMillis() {
    return (long) roundTripMillis;
  }

  /** When to call {@link #release}. Any event of any query may make it sooner. */
  public long dueAt() {
    if (waiting.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long allBackAt = Long.MIN_VALUE;
    for (Member member : out) {
      allBackAt = Math.max(allBackAt, member.roundEndsAt.getAsLong());
      if (allBackAt >= leavesBy) {
        return leavesBy;
      }
    }
    return allBackAt;
  }

  /** If it is time, wakes every query that waits, and each then sends its round. */
  public void release(long now, LongConsumer wake) {
    if (dueAt() > now) {
      return;
    }
    List<Member> leaving = new ArrayList<>(waiting);
    waiting.clear();
    leavesBy = Long.MAX_VALUE;
    for (Member member : leaving) {
      member.hasWaited = true;
      wake.accept(member.query);
    }
  }
}
