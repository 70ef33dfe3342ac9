package org.peerlog.http;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides which queries one event loop refuses without reading them. A loop that can't read queries
 * as fast as they come would otherwise fall ever further behind, and refuse them after their
 * deadlines. Confined to that loop, and has no clock of its own.
 *
 * <p>Invariant: a query is refused only if admission keeps refusing its token, or the loop has kept
 * meeting late queries, many of them and for some time. So a pause alone refuses none, and nor does
 * a node's slow first query.
 */
final class Crowd implements UnreadRefusals.Policy {
  /** Admission's refusal stands for this long, for a token that it keeps refusing. */
  private static final long REPEAT_MILLIS = 50;

  private static final int FEW_REFUSALS = 8;
  private static final long RETRY_MILLIS = 1000;

  /** A query needs several rounds of the loop, and its reply may wait as long in each. */
  private static final long LATE_MILLIS = 300;

  private static final int FEW_QUERIES = 32;

  /** So few senders, with so few late queries each, are not what keeps the loop behind. */
  private static final int FEW_SENDERS = 8;

  private static final int FEW_OF_ONE_SENDER = 8;

  private static final long CATCH_UP_MILLIS = 100;

  /** How many late queries each sender has had. Senders are not checked yet, so there are many. */
  private final int[] lateBySender = new int[4096];

  private int late;
  private int senders;
  private long behindSince;
  private long lastLateAt;

  /** By sender, for those that admission has lately refused. */
  private final @Nullable Refusals[] refusalsBySender = new Refusals[4096];

  private record Refusals(int sender, int count, long lastAt) {}

  @Override
  public boolean refuses(int sender, long waitedMillis, long now) {
    return isInACrowd(sender, waitedMillis, now)
        || (refusalsOf(sender) instanceof Refusals last
            && last.count >= FEW_REFUSALS
            && now - last.lastAt < REPEAT_MILLIS);
  }

  @Override
  public void wasRefused(int sender, long now) {
    int earlier =
        refusalsOf(sender) instanceof Refusals last && now - last.lastAt < RETRY_MILLIS
            ? Math.min(last.count, FEW_REFUSALS)
            : 0;
    refusalsBySender[Math.floorMod(sender, refusalsBySender.length)] =
        new Refusals(sender, earlier + 1, now);
  }

  private @Nullable Refusals refusalsOf(int sender) {
    Refusals last = refusalsBySender[Math.floorMod(sender, refusalsBySender.length)];
    return last != null && last.sender == sender ? last : null;
  }

  private boolean isInACrowd(int sender, long waitedMillis, long now) {
    if (waitedMillis <= LATE_MILLIS) {
      return false;
    }
    // If this one was waiting already at the last, the loop has only stalled, and not caught up.
    if (late > 0 && now - waitedMillis > lastLateAt) {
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
    return late > FEW_QUERIES && now - behindSince > CATCH_UP_MILLIS && !isModest;
  }
}
