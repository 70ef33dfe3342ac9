package org.peerlog.server.http;

import org.jspecify.annotations.Nullable;

/**
 * The tokens that admission keeps refusing, as one event loop sees them. Reading a query only to
 * refuse it costs many times what refusing it unread does. Confined to that loop.
 *
 * <p>Invariant: however many such tokens there are, reading their queries takes a bounded share of
 * the loop's time. Any other token's query is always read.
 */
final class RefusedTokens {
  /**
   * After so many refusals with no answer between, a token's queries are read only as time allows.
   */
  private static final int SOME_REFUSALS = 3;

  /** After so many in all, each refusal also stands for {@link #REPEAT_MILLIS}. */
  private static final int MANY_REFUSALS = 8;

  private static final long REPEAT_MILLIS = 50;

  /** A token that has waited so long, as a refusal asks, is forgotten. */
  private static final long RETRY_MILLIS = 1000;

  private static final int TIME_PER_READING = 10;

  private static final class History {
    final int sender;
    int refusals;
    int refusalsSinceAnswer;
    long refusedAt;
    long turnedAwayAt;

    History(int sender) {
      this.sender = sender;
    }
  }

  private final @Nullable History[] bySender = new History[4096];
  private final ReadingBudget budget = new ReadingBudget(TIME_PER_READING);

  boolean refuses(int sender, long now) {
    if (!(historyOf(sender, now) instanceof History history)) {
      return false;
    }
    boolean refuses =
        (history.refusalsSinceAnswer >= SOME_REFUSALS && budget.isSpent(now))
            || (history.refusals >= MANY_REFUSALS && now - history.refusedAt < REPEAT_MILLIS);
    if (refuses) {
      history.turnedAwayAt = now;
    }
    return refuses;
  }

  void wasRead(int sender, double tookMillis, long now) {
    if (historyOf(sender, now) instanceof History history
        && history.refusalsSinceAnswer >= SOME_REFUSALS) {
      budget.spend(tookMillis, now);
    }
  }

  void wasRefused(int sender, long now) {
    History history = historyOf(sender, now) instanceof History known ? known : new History(sender);
    history.refusals = Math.min(history.refusals + 1, MANY_REFUSALS);
    history.refusalsSinceAnswer = Math.min(history.refusalsSinceAnswer + 1, SOME_REFUSALS);
    history.refusedAt = now;
    history.turnedAwayAt = now;
    bySender[Math.floorMod(sender, bySender.length)] = history;
  }

  void wasAnswered(int sender, long now) {
    if (historyOf(sender, now) instanceof History history) {
      history.refusalsSinceAnswer = 0;
    }
  }

  private @Nullable History historyOf(int sender, long now) {
    History last = bySender[Math.floorMod(sender, bySender.length)];
    return last != null && last.sender == sender && now - last.turnedAwayAt < RETRY_MILLIS
        ? last
        : null;
  }
}
