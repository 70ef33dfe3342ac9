package org.peerlog.engine;

import static java.util.Objects.requireNonNull;

import java.util.function.BiConsumer;
import org.peerlog.engine.api.Load;
import org.peerlog.engine.site.Site;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Message.Fault.Cause;
import org.peerlog.engine.wire.MessageSink;
import org.peerlog.memory.MemoryAccount;

/**
 * Gives the sites that have work their turns, in the order of the {@link RunQueue}, and warns an
 * origin when its query would wait too long here.
 *
 * <p>Invariant: whichever message brings a site its first work, the site is counted in the backlog
 * before it is queued. So no kind of message gets round admission.
 */
final class SiteScheduler {
  /** Links do not say when they have drained, so a site that is held back looks this often. */
  private static final long CONGESTION_RETRY_MILLIS = 10;

  /** A site that has sent no more is not held back, since others have congested the link. */
  private static final long FEW_BYTES = 128 << 10;

  /** What a waiting report is charged for each byte of its frame, since it is kept decoded. */
  private static final long DECODED_EXPANSION = 4;

  /** See {@link #catchUp}. */
  private static final long MOST_UNREAD_BYTES = 4 << 20;

  /** How long a turn may spend on the reports that have waited for it. */
  private static final long REPORTS_MILLIS = 2;

  private final EngineHost host;
  private final MessageSink sink;
  private final TimerQueue timers;
  private final RunQueue runQueue;
  private final LongSites longSites = new LongSites();
  private long countedDisplacedMillis;

  SiteScheduler(EngineHost host, MessageSink sink, TimerQueue timers, long heavyMillis) {
    this.host = host;
    this.sink = sink;
    this.timers = timers;
    this.runQueue = new RunQueue(heavyMillis);
  }

  /** The site has been given work. */
  void schedule(SiteSlot slot) {
    if (!slot.hasHadWork) {
      slot.hasHadWork = true;
      open(slot);
    }
    if (!slot.isHeldBack) {
      runQueue.add(slot, host.nowMillis());
    }
  }

  /** A message has come for the site, at the end of this path. */
  void extendPath(SiteSlot slot, CriticalPath path) {
    runQueue.countWait(slot, host.nowMillis());
    slot.criticalPath = slot.criticalPath.longest(path.next());
  }

  boolean isHeavy(SiteSlot slot) {
    return runQueue.isHeavy(slot, host.nowMillis());
  }

  /**
   * Reports and forwarded rows are most of an origin's work. They can wait for the slot's turn, and
   * then do not hold up the other frames of the node that sent them.
   */
  void defer(SiteSlot slot, int sender, int bytes, Runnable apply) {
    MemoryAccount memory = requireNonNull(slot.memory);
    long held = DECODED_EXPANSION * bytes;
    memory.reserve(held);
    slot.deferredBytes += bytes;
    Runnable release =
        () -> {
          memory.release(held);
          slot.deferredBytes -= bytes;
          apply.run();
        };
    slot.reports.add(new SiteSlot.Deferred(sender, release));
    runQueue.add(slot, host.nowMillis());
  }

  /**
   * Works off what has come for an origin's site, out of turn, until little is left. The worker
   * takes no other frame meanwhile, so the link fills, and the sender is slowed. Otherwise a fast
   * sender's rows would wait here until they had used up the query's memory.
   */
  void catchUp(SiteSlot slot, BiConsumer<SiteSlot, Site> slice) {
    while (slot.site instanceof Site site
        && slot.deferredBytes + site.unreadBytes() > MOST_UNREAD_BYTES) {
      if (site.unreadBytes() == 0 && slot.reports.poll() instanceof SiteSlot.Deferred report) {
        report.apply().run();
      } else if (site.unreadBytes() > 0 && !slot.isHeldBack) {
        long began = host.workMillis();
        slice.accept(slot, site);
        countWork(slot, host.workMillis() - began);
      } else {
        return;
      }
    }
  }

  boolean hasWork() {
    return !runQueue.isEmpty();
  }

  boolean hasLightWork() {
    return runQueue.hasLightWork();
  }

  /** Gives the next site its turn: the reports that have waited for it, and then one slice. */
  void work(BiConsumer<SiteSlot, Site> slice) {
    long now = host.nowMillis();
    if (!(runQueue.next(now) instanceof SiteSlot slot)) {
      return;
    }
    while (host.nowMillis() - now < REPORTS_MILLIS
        && slot.reports.poll() instanceof SiteSlot.Deferred report) {
      report.apply().run();
    }
    // A site that was sent only a duplicate has no work, and its report could outlive the query.
    if (slot.site instanceof Site site && site.hasWork() && !slot.isHeldBack) {
      long began = host.workMillis();
      slice.accept(slot, site);
      runQueue.countWork(slot, host.workMillis() - began, now);
      countDisplacement(slot, now);
      if (slot.site != null && site.hasWork()) {
        continueUnlessCongested(slot);
      }
      trackIfLong(slot, now);
    }
    if (!slot.reports.isEmpty()) {
      runQueue.add(slot, host.nowMillis());
    }
  }

  /**
   * Uploads and the like hold a query up as other queries do. A query's trial is left out, since a
   * new node spends much of that on compiling the query's own code.
   */
  private void countDisplacement(SiteSlot slot, long now) {
    long millis = host.displacedMillis() - countedDisplacedMillis;
    countedDisplacedMillis += millis;
    if (millis > 0 && now - slot.askedAt > Load.TRIAL_MILLIS) {
      slot.add(new Load(millis, 0));
    }
  }

  /**
   * This long was spent on a query outside its slices: on opening its site, reports, relays or
   * rows.
   */
  void countWork(SiteSlot slot, long millis) {
    runQueue.countWork(slot, millis, host.nowMillis());
  }

  /** A site that gets no turn sends no report, so its origin would take it for slow in itself. */
  void warnIfStarved(SiteSlot slot) {
    runQueue.countWait(slot, host.nowMillis());
    if (!slot.hasWarned && 3 * slot.criticalPath.load().queuedMillis() > slot.allowedMillis()) {
      warn(slot, Cause.BACKLOG, 0);
    }
  }

  private void trackIfLong(SiteSlot slot, long now) {
    if (!slot.isQueued || !slot.isLarge()) {
      longSites.remove(slot);
    } else if (longSites.add(slot, now)) {
      judgeAtEndOfTrial(slot, now);
    }
  }

  private void judgeAtEndOfTrial(SiteSlot slot, long now) {
    if (now - slot.askedAt < Load.TRIAL_MILLIS) {
      if (slot.trial == null) {
        slot.trial = timers.newTimer(() -> warnIfTooMany(slot));
      }
      slot.trial.runNoLaterThan(Math.max(now, slot.askedAt + Load.JUDGED_MILLIS));
    }
  }

  private void warnIfTooMany(SiteSlot slot) {
    long now = host.nowMillis();
    boolean hasPlace =
        isHeavy(slot) ? longSites.hasPlaceForHeavy(slot, now) : longSites.hasPlaceFor(slot, now);
    if (!hasPlace && !slot.hasWarned) {
      warn(slot, Cause.OVER_SHARE, Load.TRIAL_MILLIS);
    }
  }

  void closed(SiteSlot slot) {
    if (slot.trial != null) {
      slot.trial.cancel();
    }
    longSites.remove(slot);
    runQueue.closed(slot, host.nowMillis());
  }

  int backlogMillis() {
    return runQueue.backlogMillis(host.nowMillis());
  }

  /**
   * Tells the origin at once of a backlog for which a new query should be refused, since a report
   * would have to wait in it. An origin that ignores this soon becomes a heavy asker.
   */
  private void open(SiteSlot slot) {
    long now = host.nowMillis();
    Backlog backlog = runQueue.open(slot, now);
    long mayTolerate = Load.toleratedMillis(slot.query, slot.allowedMillis());
    long turnedAwayFor = Math.min(backlog.lastedMillis(now), Load.TRIAL_MILLIS);
    if (now - slot.askedAt < turnedAwayFor && runQueue.waitFor(slot, now) > mayTolerate) {
      runQueue.putOff(slot, now);
      warn(slot, runQueue.isHeavy(slot, now) ? Cause.OVER_SHARE : Cause.BACKLOG, turnedAwayFor);
    } else if (!longSites.isEmpty()) {
      judgeAtEndOfTrial(slot, now);
    }
  }

  private void warn(SiteSlot slot, Cause cause, long millis) {
    slot.hasWarned = true;
    sink.send(slot.originNode, new Message.Fault(slot.query, slot.attempt, cause, (int) millis));
  }

  private void continueUnlessCongested(SiteSlot slot) {
    if (slot.site == null) {
      return;
    }
    slot.isHeldBack =
        slot.site.bytesSent() > FEW_BYTES
            && slot.site.usedLinks().intStream().anyMatch(host.links()::isCongested);
    if (slot.isHeldBack) {
      timers
          .newTimer(() -> continueUnlessCongested(slot))
          .runNoLaterThan(host.nowMillis() + CONGESTION_RETRY_MILLIS);
    } else {
      schedule(slot);
    }
  }
}
