package org.peerlog.datalog.engine.schedule;

import java.util.TreeSet;

/**
 * Everything that an engine must do at a later time. The engine has no other clock, so one that
 * holds no query has nothing to wake for.
 */
public final class TimerQueue {
  public static final long NEVER = Long.MAX_VALUE;

  private final TreeSet<Timer> pending = new TreeSet<>();
  private long created;

  /** An action that can be scheduled again and again, but is pending at most once at a time. */
  public final class Timer implements Comparable<Timer> {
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
    public void runNoLaterThan(long millis) {
      if (millis < dueAt) {
        cancel();
        dueAt = millis;
        pending.add(this);
      }
    }

    public void cancel() {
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

  public Timer newTimer(Runnable action) {
    return new Timer(action);
  }

  public long nextDueAt() {
    return pending.isEmpty() ? NEVER : pending.first().dueAt;
  }

  public void runDue(long now) {
    while (nextDueAt() <= now) {
      Timer first = pending.first();
      first.cancel();
      first.action.run();
    }
  }
}
