package org.peerlog.server.http;

import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which queries one event loop refuses without reading them. A loop that can't read queries
 * as fast as they come would otherwise fall ever further behind, and refuse them after their
 * deadlines. Confined to that loop, and has no clock of its own.
 *
 * <p>Invariant: a query is refused only by a {@link SlowStart}, or if admission keeps refusing its
 * token, or the loop has kept meeting late queries, many of them and for some time. So a pause
 * alone refuses none, and nor does a node's slow first query.
 */
final class Crowd implements UnreadRefusals.Policy {
  /** A query needs several rounds of the loop, and its reply may wait as long in each. */
  static final long LATE_MILLIS = 300;

  private static final int FEW_QUERIES = 32;

  /** So few senders, with so few late queries each, are not what keeps the loop behind. */
  private static final int FEW_SENDERS = 8;

  private static final int FEW_OF_ONE_SENDER = 8;

  private static final long CATCH_UP_MILLIS = 100;

  /** Those who were refused come back, so a crowd lasts this long after its last refusal. */
  private static final long RETURN_MILLIS = 1500;

  private final IntSupplier connections;
  private final @Nullable SlowStart slowStart;
  private final RefusedTokens refusedTokens = new RefusedTokens();

  /** How many late queries each sender has had. Senders are not checked yet, so there are many. */
  private final int[] lateBySender = new int[4096];

  private int late;
  private int senders;
  private long behindSince;
  private long lastLateAt;
  private long lastsUntil = Long.MIN_VALUE;

  /**
   * @param connections how many clients have one open
   * @param slowStart null unless the node has been restarted
   */
  Crowd(IntSupplier connections, @Nullable SlowStart slowStart) {
    this.connections = connections;
    this.slowStart = slowStart;
  }

  @Override
  public boolean refuses(int sender, long waitedMillis, long now) {
    if (slowStart != null && slowStart.refuses(waitedMillis, now)) {
      return true;
    }
    if (isInACrowd(sender, waitedMillis, now)) {
      lastsUntil = now + RETURN_MILLIS;
      return true;
    }
    return refusedTokens.refuses(sender, now);
  }

  @Override
  public void wasRead(int sender, double tookMillis, long now) {
    refusedTokens.wasRead(sender, tookMillis, now);
    if (slowStart != null) {
      slowStart.wasRead(tookMillis, now);
    }
  }

  @Override
  public void wasRefused(int sender, long now) {
    refusedTokens.wasRefused(sender, now);
  }

  @Override
  public void wasAnswered(int sender, long now) {
    refusedTokens.wasAnswered(sender, now);
  }

  private boolean isInACrowd(int sender, long waitedMillis, long now) {
    if (waitedMillis <= LATE_MILLIS) {
      return false;
    }
    // If this one was waiting already at the last, the loop has only stalled, and not caught up.
    if (late > 0 && now - waitedMillis > Math.max(lastLateAt, lastsUntil)) {
      Arrays.fill(lateBySender, 0);
      late = 0;
      senders = 0;
    }
    lastLateAt = now;
    behindSince = late++ == 0 ? now : behindSince;
    int own = ++lateBySender[Math.floorMod(sender, lateBySender.length)];
    senders += own == 1 ? 1 : 0;
    boolean isModest =
        4L * own * senders < late || (senders <= FEW_SENDERS && own <= FEW_OF_ONE_SENDER);
    return isFarBehind(now) && !isModest;
  }

  /** A new JVM can't afford to count a crowd by reading it, so its connections stand for it. */
  private boolean isFarBehind(long now) {
    return now - behindSince > CATCH_UP_MILLIS
        && (late > FEW_QUERIES
            || (late > FEW_OF_ONE_SENDER && connections.getAsInt() > FEW_QUERIES));
  }
}
