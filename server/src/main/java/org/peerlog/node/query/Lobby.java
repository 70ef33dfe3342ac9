package org.peerlog.node.query;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Admission: whole queries are let in or refused here, before any work. A burst waits its turn for
 * part of its time; under lasting overload, nobody waits long. Auditors take turns, so one can't
 * starve the rest.
 *
 * <p>Not thread-safe, and has no clock of its own.
 */
final class Lobby {
  private static final int MAX_WAITING = 4096;
  private static final double WAITING_SHARE = 0.55;

  /**
   * Once a wait this long has been in vain, the load is taken to be lasting, until refusals stop
   * for a while.
   */
  private static final long LONG_WAIT_MILLIS = 1000;

  private static final long OVERLOAD_MILLIS = 2000;
  private static final long OVERLOADED_WAIT_MILLIS = 100;

  /**
   * What an auditor may run while all is calm, even if a few others' long queries fill the window.
   */
  private static final int GUARANTEED = 2;

  private final Window window;
  private final Map<Object, Auditor> auditors = new HashMap<>();

  /** Those with a query waiting, in turn. */
  private final Deque<Auditor> turns = new ArrayDeque<>();

  private final int few;
  private int auditorsRunning;
  private int waiting;
  private long overloadedUntil;

  /** One query's way through. */
  static final class Ticket {
    private final Auditor auditor;
    private final long arrivedAt;
    private final long deadline;
    private final long givesUpAt;
    private final Decision decision;
    private long startedAt;
    private boolean isRunning;

    private Ticket(Auditor auditor, long now, long millisLeft, long patience, Decision decision) {
      this.auditor = auditor;
      this.arrivedAt = now;
      this.deadline = now + millisLeft;
      this.givesUpAt = now + patience;
      this.decision = decision;
    }
  }

  interface Decision {
    void admit(Ticket ticket);

    void refuse();
  }

  private static final class Auditor {
    final Object name;
    final Deque<Ticket> waiting = new ArrayDeque<>();
    int running;

    Auditor(Object name) {
      this.name = name;
    }
  }

  Lobby(int initialWindow, long now) {
    window = new Window(initialWindow, now);
    few = Math.max(2, initialWindow / 2);
    overloadedUntil = now;
  }

  /** Follow this, and the other events, with {@link #admit}. */
  void arrive(Object name, long millisLeft, Decision decision, long now) {
    Auditor auditor = auditors.computeIfAbsent(name, Auditor::new);
    long patience = Math.round(millisLeft * WAITING_SHARE);
    var ticket =
        new Ticket(
            auditor,
            now,
            millisLeft,
            now < overloadedUntil ? Math.min(patience, OVERLOADED_WAIT_MILLIS) : patience,
            decision);
    if (auditor.running < GUARANTEED
        && auditorsRunning <= few
        && auditor.waiting.isEmpty()
        && window.isCalm(now)
        && now >= overloadedUntil) {
      start(ticket, now);
    } else if (waiting >= MAX_WAITING && !auditor.waiting.isEmpty()) {
      overloadedUntil = now + OVERLOAD_MILLIS;
      decision.refuse();
    } else {
      if (auditor.waiting.isEmpty()) {
        turns.add(auditor);
      }
      auditor.waiting.add(ticket);
      waiting++;
    }
  }

  /** Starts as many of the waiting queries as there is room for. */
  void admit(long now) {
    while (window.hasRoom(now) && turns.poll() instanceof Auditor auditor) {
      Ticket ticket = auditor.waiting.remove();
      waiting--;
      if (!auditor.waiting.isEmpty()) {
        turns.add(auditor);
      }
      start(ticket, now);
    }
  }

  void learn(Ticket ticket, long queuedMillis, long now) {
    if (ticket.isRunning) {
      window.learn(ticket.startedAt, ticket.deadline - ticket.arrivedAt, queuedMillis, now);
    }
  }

  /** Harmless to repeat. */
  void leave(Ticket ticket) {
    if (ticket.isRunning) {
      ticket.isRunning = false;
      auditorsRunning -= --ticket.auditor.running == 0 ? 1 : 0;
      window.leave();
      forgetIfIdle(ticket.auditor);
    }
  }

  /** Refuses those that have waited long enough. */
  void tick(long now) {
    window.tick(now);
    for (Auditor auditor : turns) {
      auditor.waiting.removeIf(
          ticket -> {
            if (now < ticket.givesUpAt) {
              return false;
            }
            if (now < overloadedUntil || now - ticket.arrivedAt >= LONG_WAIT_MILLIS) {
              overloadedUntil = now + OVERLOAD_MILLIS;
            }
            waiting--;
            ticket.decision.refuse();
            return true;
          });
      forgetIfIdle(auditor);
    }
    turns.removeIf(auditor -> auditor.waiting.isEmpty());
  }

  int waiting() {
    return waiting;
  }

  double windowSize() {
    return window.size();
  }

  private void start(Ticket ticket, long now) {
    if (window.wouldMakeLate(ticket.deadline - now)) {
      ticket.decision.refuse();
      forgetIfIdle(ticket.auditor);
      return;
    }
    ticket.startedAt = now;
    ticket.isRunning = true;
    auditorsRunning += ++ticket.auditor.running == 1 ? 1 : 0;
    window.enter();
    ticket.decision.admit(ticket);
  }

  private void forgetIfIdle(Auditor auditor) {
    if (auditor.running == 0 && auditor.waiting.isEmpty()) {
      auditors.remove(auditor.name);
    }
  }
}
