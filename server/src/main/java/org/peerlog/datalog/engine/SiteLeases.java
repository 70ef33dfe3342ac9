package org.peerlog.datalog.engine;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.peerlog.datalog.engine.schedule.TimerQueue;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.MessageSink;

/**
 * Looks at an engine's sites every few seconds. Each logs what it has given, and in time asks its
 * origin to renew its lease. An attempt that has had only visits needs none, and is dropped once
 * idle.
 */
final class SiteLeases {
  /** While there are sites, all are looked at this often. */
  private static final int TICK_MILLIS = 2000;

  private static final int TICK_SLACK_MILLIS = 1000;

  /**
   * The lease is counted in ticks and not in time, so that a pause of this node does not use it up
   * before the origin could have replied.
   */
  private static final int LEASE_TICKS = 15;

  private static final int TICKS_BETWEEN_ASKS = 5;

  /** A younger site is not logged until it closes, so that most queries make one entry. */
  private static final int UNLOGGED_MILLIS = 3000;

  private final Collection<SiteSlot> slots;
  private final EngineHost host;
  private final MessageSink sink;
  private final TimerQueue.Timer ticker;
  private final Consumer<SiteSlot> whenExpired;
  private final Consumer<SiteSlot> whenUnused;
  private long tickAt = TimerQueue.NEVER;

  /**
   * @param slots a view of them all
   */
  SiteLeases(
      Collection<SiteSlot> slots,
      EngineHost host,
      MessageSink sink,
      TimerQueue timers,
      Consumer<SiteSlot> whenExpired,
      Consumer<SiteSlot> whenUnused) {
    this.whenUnused = whenUnused;
    this.slots = slots;
    this.host = host;
    this.sink = sink;
    this.ticker = timers.newTimer(this::tickIfDue);
    this.whenExpired = whenExpired;
  }

  void startTicking() {
    if (tickAt == TimerQueue.NEVER) {
      planTick(host.nowMillis() + TICK_MILLIS);
    }
  }

  void stopTicking() {
    planTick(TimerQueue.NEVER);
  }

  /** A tick shares a turn that the worker takes anyway, and wakes it only if none comes soon. */
  void tickIfDue() {
    long now = host.nowMillis();
    if (now < tickAt) {
      return;
    }
    long next = Math.max(tickAt + TICK_MILLIS, now + TICK_SLACK_MILLIS);
    for (SiteSlot slot : List.copyOf(slots)) {
      if (now - slot.createdAt >= UNLOGGED_MILLIS) {
        slot.disclose();
      }
      if (slot.site != null) {
        tend(slot, now);
      } else if (slot.isIdle && !slot.wasVisited) {
        whenUnused.accept(slot);
      }
      slot.wasVisited = false;
    }
    planTick(slots.stream().anyMatch(slot -> slot.fault == null) ? next : TimerQueue.NEVER);
  }

  private void planTick(long at) {
    tickAt = at;
    ticker.cancel();
    if (at != TimerQueue.NEVER) {
      ticker.runNoLaterThan(at + TICK_SLACK_MILLIS);
    }
  }

  /**
   * A site whose deadline comes before the end of its lease never asks. Otherwise an overload, in
   * which all queries last long, would bring each origin a frame from every one of its sites.
   */
  private void tend(SiteSlot slot, long now) {
    int ticksLeft = LEASE_TICKS - ++slot.ticksSinceRenewal;
    if (ticksLeft < 0) {
      whenExpired.accept(slot);
    } else if (ticksLeft > 0
        && ticksLeft % TICKS_BETWEEN_ASKS == 0
        && slot.deadline > now + (long) ticksLeft * TICK_MILLIS) {
      ask(slot);
    }
  }

  void ask(SiteSlot slot) {
    slot.hasAsked = true;
    int age = (int) Math.min(host.nowMillis() - slot.createdAt, Integer.MAX_VALUE);
    sink.send(slot.originNode, new Message.LeaseDue(slot.query, slot.attempt, age));
  }
}
