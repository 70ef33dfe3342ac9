package org.peerlog.engine;

import java.util.TreeSet;

/**
 * Everything that an engine must do at a later time. The engine has no other clock, so one that
 * holds no query has nothing to wake for.
 */
final class TimerQueue {
  static final long NEVER = Long.MAX_VALUE;

  private final TreeSet<Timer> pending = new TreeSet<>();
  private long created;

  /** An action that can be scheduled again and again, but is pending at most once at a time. */
  final class Timer implements Comparable<Timer> {
    private final Runnable action;
    private final long number = created++;
    private long dueAt = NEVER;

    private Timer(Runnable action) {
      this.action = action;
    }

    /**
     * Does nothing if the timer is already due sooner. Putting something off is therefore free, but
     * the action must check what is due when it runs.
     */
    void runNoLaterThan(long millis) {
      if (millis < dueAt) {
        cancel();
        dueAt = millis;
        pending.add(this);
      }
    }

    void cancel() {
      if (dueAt != NEVER) {
        pending.remove(this);
        dueAt = NEVER;
      }
    }

    /** Timers that are due together run in the order of their creation, so a seed replays. */
    @Override
    public int compareTo(Timer other) {
      return dueAt != other.dueAt
          ? Long.compare(dueAt, other.dueAt)
          : Long.compare(number, other.number);
    }
  }

  Timer newTimer(Runnable action) {
    return new Timer(action);
  }

  long nextDueAt() {
    return pending.isEmpty() ? NEVER : pending.first().dueAt;
  }

  void runDue(long now) {
    while (nextDueAt() <= now) {
      Timer first = pending.first();
      first.cancel();
      first.action.run();
    }
  }
}
