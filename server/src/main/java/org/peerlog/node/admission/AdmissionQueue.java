package org.peerlog.node.admission;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.Load;
import org.peerlog.fairness.Asker;
import org.peerlog.fairness.FairQueue;
import org.peerlog.fairness.Usage;

/**
 * Decides which queries run, which wait, and which are refused.
 *
 * <ol>
 *   <li>A query is refused at once if the {@link Forecast} is a longer backlog than it {@linkplain
 *       Load#toleratedMillis tolerates}, and later in its first second if it meets one.
 *   <li>It starts when there is room in its token's {@link Window}, which shrinks when that token's
 *       queries hold others up. While it is shrunk and many wait, new ones are refused.
 *   <li>A running query's reply is held back while load threatens it. So if load does make it late,
 *       it can still be refused, and never ends with {@code deadline}.
 * </ol>
 *
 * <p>Not thread-safe, and has no clock of its own.
 */
final class AdmissionQueue {
  /** How often to call {@link #tick}. */
  static final long TICK_MILLIS = 25;

  private static final int MAX_WAITING = 4096;

  /** A node is quiet while fewer queries than this, from any origin, have tables on it. */
  private static final int FEW_SITES = 8;

  /** A query that is to be refused for want of room has this long to find some. */
  private static final long SHORT_WAIT_MILLIS = 400;

  /** A query that has begun tolerates this much more, since to refuse it wastes work. */
  private static final long BEGUN_MILLIS = 300;

  /** An overload is noticed about this long after it has ceased to be a burst. */
  private static final long NOTICE_MILLIS = 100;

  /**
   * A node's code is compiled, and its links are dialled, by its first queries. Until it has had
   * queries for this long, that looks like their own work. Idle time does not count.
   */
  private static final long COLD_MILLIS = 60_000;

  private final Forecast forecast;
  private final int firstWindow;
  private final Map<Asker, Window> windows = new HashMap<>();
  private final Map<Ticket, Window> running = new LinkedHashMap<>();

  /** No usage is added, so tokens take turns. */
  private final FairQueue<Ticket> waiting = new FairQueue<>(new Usage(Long.MAX_VALUE));

  private long tickedAt;
  private long sites;
  private long usedMillis;
  private long cheapUntil = Long.MIN_VALUE;

  /**
   * @param firstWindow how many queries a token may start before anything is known of their cost
   */
  AdmissionQueue(Forecast forecast, int firstWindow, long now) {
    this.forecast = forecast;
    this.firstWindow = firstWindow;
    tickedAt = now;
  }

  /** Follow this, and the other events, with {@link #admit}. */
  void arrive(Ticket ticket, long now) {
    boolean isFull = waiting.size() >= MAX_WAITING && waiting.sizeOf(ticket.asker) > 0;
    boolean isShutOut = windows.get(ticket.asker) instanceof Window own && isShutOut(own, now);
    if (isFull || isShutOut || forecast.millis(now) > ticket.toleratedMillis) {
      ticket.decision.refuse();
    } else {
      windows.computeIfAbsent(ticket.asker, _ -> new Window(firstWindow)).arrive(now);
      waiting.add(ticket.asker, ticket);
    }
  }

  /** Starts as many of the waiting queries as there is room for. */
  void admit(long now) {
    while (waiting.poll(asker -> windowOf(asker).hasRoom(), now) instanceof Ticket ticket) {
      Window window = windowOf(ticket.asker);
      window.start();
      running.put(ticket, window);
      ticket.startedAt = now;
      ticket.decision.admit();
    }
  }

  /** A running query has had its verdict. */
  void finish(Ticket ticket, long now) {
    if (running.get(ticket) instanceof Window window) {
      window.review(ticket, now);
      window.finish(ticket, now < cheapUntil, now);
      cheapUntil = ticket.isCostly() ? cheapUntil : now + Window.RECENT_MILLIS;
      leave(ticket);
    }
  }

  /** A query no longer runs, though it may not have finished. Harmless to repeat. */
  void leave(Ticket ticket) {
    if (running.remove(ticket) instanceof Window window) {
      window.leave(ticket);
    }
  }

  /** See {@link AnswerListener#busy}. */
  void busy(Ticket ticket, long sinceMillis, boolean isOverShare, long now) {
    if (running.get(ticket) instanceof Window window) {
      ticket.wasWarned = true;
      if (isOverShare) {
        window.charge(ticket, now);
      }
      if (ticket.isOnTrial(now) && now - ticket.arrivedAt < sinceMillis) {
        withdraw(ticket);
      }
    }
  }

  /**
   * @param sitesNow how many queries, from any origin, have tables on this node
   */
  void tick(long sitesNow, long now) {
    sites = sitesNow;
    long millis = now - tickedAt;
    tickedAt = now;
    usedMillis += sites > 0 ? Math.min(millis, TICK_MILLIS) : 0; // An idle node does not tick.
    windows.values().forEach(window -> window.pass(millis, now));
    List.copyOf(running.keySet()).forEach(ticket -> review(ticket, now));
    waiting.removeIf(ticket -> givesUp(ticket, now));
    windows.values().removeIf(window -> window.isAtRest(now));
  }

  /** Confirms or refuses a running query, if it is time to. */
  void review(Ticket ticket, long now) {
    if (!(running.get(ticket) instanceof Window window)) {
      return;
    }
    window.review(ticket, now);
    if (ticket.isConfirmed) {
      return;
    }
    boolean isCold = usedMillis < COLD_MILLIS;
    // A query that is slow in itself must get a verdict that says so: asking again would not help.
    boolean isHeldUp =
        ticket.wasWarned
            || ticket.lostMillis(now) > (now - ticket.arrivedAt) / 3
            || forecast.millis(now) > 0
            || (isCold && sites >= FEW_SITES);
    boolean isDue = ticket.deadline - now <= TICK_MILLIS;
    ticket.isAlone &= sites <= running.size() && running.size() <= 2;
    boolean isExcess =
        isInOverload(ticket, now) && forecast.millis(now) > ticket.toleratedMillis + BEGUN_MILLIS;
    if ((isDue && isHeldUp) || isExcess) {
      withdraw(ticket);
    } else if (isDue
        || (!isHeldUp && waiting.size() == 0 && ticket.isUnlikelyToBeQueued(isCold, now))) {
      ticket.isConfirmed = true;
      ticket.decision.confirm();
    }
  }

  /** Whether it may still be refused, and was asked too late to be part of a burst. */
  private boolean isInOverload(Ticket ticket, long now) {
    return ticket.isOnTrial(now)
        && forecast.millis(now) > 0
        && ticket.arrivedAt > forecast.calmAt() - NOTICE_MILLIS;
  }

  /** Whether a token goes on asking faster than its queries start, and load is the reason. */
  private boolean isShutOut(Window window, long now) {
    return window.isOutgrown() && (window.isCongested(now) || forecast.millis(now) > 0);
  }

  private void withdraw(Ticket ticket) {
    leave(ticket);
    ticket.decision.refuse();
  }

  private boolean givesUp(Ticket ticket, long now) {
    Window window = windowOf(ticket.asker);
    boolean isCongested = window.isCongested(now);
    boolean isExcess =
        ticket.isOnTrial(now)
            && now - ticket.arrivedAt >= SHORT_WAIT_MILLIS
            && window.isAfterBurst(ticket)
            && (isShutOut(window, now) || isInOverload(ticket, now));
    long neededToRun =
        Math.max(
            TICK_MILLIS, ticket.allowedMillis() / (isCongested && window.isOutgrown() ? 2 : 8));
    if (!isExcess && ticket.deadline - now > neededToRun) {
      return false;
    }
    window.giveUp();
    ticket.decision.refuse();
    return true;
  }

  private Window windowOf(Asker asker) {
    return requireNonNull(windows.get(asker));
  }

  boolean isEmpty() {
    return waiting.size() == 0 && running.isEmpty();
  }

  int waiting() {
    return waiting.size();
  }
}
