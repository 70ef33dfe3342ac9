package org.peerlog.node.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Admission: whole queries are let in or refused here. A query waits for room in the {@link Window}
 * for as long as it could still finish, and then runs on {@link ProvisionalAdmission}. In an {@link
 * Overload}, nobody waits long. Auditors take turns, so one can't starve the rest.
 *
 * <p>Not thread-safe, and has no clock of its own.
 */
final class AdmissionQueue {
  /** How often to call {@link #tick}. */
  static final long TICK_MILLIS = 25;

  private static final int MAX_WAITING = 4096;

  /** A query is not started with less than an eighth of its time, or half in an overload. */
  private static final int LAST_SHARE = 8;

  private static final int OVERLOADED_LAST_SHARE = 2;
  private static final long OVERLOADED_WAIT_MILLIS = 100;

  /**
   * What an auditor may run while all is calm, even if a few others' long queries fill the window.
   */
  private static final int GUARANTEED = 2;

  private final Window window;
  private final Overload overload;
  private final Map<Object, Auditor> auditors = new HashMap<>();

  /** Those with a query waiting, in turn. */
  private final Deque<Auditor> turns = new ArrayDeque<>();

  private final Set<Ticket> running = new LinkedHashSet<>();
  private final int few;
  private int auditorsRunning;
  private int waiting;

  private static final class Auditor {
    final Object name;
    final Deque<Ticket> waiting = new ArrayDeque<>();
    int running;

    Auditor(Object name) {
      this.name = name;
    }
  }

  AdmissionQueue(int initialWindow, long now) {
    window = new Window(initialWindow, now);
    few = Math.max(2, initialWindow / 2);
    overload = new Overload(now);
  }

  /** Follow this, and the other events, with {@link #admit}. */
  void arrive(Object name, long millisLeft, Ticket.Decision decision, long now) {
    Auditor auditor = auditors.computeIfAbsent(name, Auditor::new);
    var ticket = new Ticket(name, millisLeft, decision, now);
    ticket.isHurried = overload.isOn(now);
    overload.arrived();
    if (auditor.running < GUARANTEED
        && auditorsRunning <= few
        && auditor.waiting.isEmpty()
        && window.isOpen()
        && !ticket.isHurried) {
      start(auditor, ticket, now);
    } else if (waiting >= MAX_WAITING && !auditor.waiting.isEmpty()) {
      overload.declare(now);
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
    while (window.hasRoom(now) && !turns.isEmpty()) {
      // In an overload the newest go first, or every query would start at its last moment.
      boolean isNewestFirst = overload.isOn(now);
      Auditor auditor =
          isNewestFirst && !turns.element().waiting.getLast().isHurried
              ? turns.removeLast()
              : turns.remove();
      Ticket ticket = isNewestFirst ? auditor.waiting.removeLast() : auditor.waiting.remove();
      waiting--;
      if (!auditor.waiting.isEmpty()) {
        turns.add(auditor);
      }
      start(auditor, ticket, now);
    }
  }

  /** A running query has had its verdict. */
  void finish(Ticket ticket, long now) {
    if (running.contains(ticket)) {
      window.learn(ticket, now);
      leave(ticket);
    }
  }

  /** A query no longer runs, and says nothing about load. Harmless to repeat. */
  void leave(Ticket ticket) {
    if (running.remove(ticket) && auditors.get(ticket.auditor) instanceof Auditor auditor) {
      auditorsRunning -= --auditor.running == 0 ? 1 : 0;
      window.leave();
      forgetIfIdle(auditor);
    }
  }

  /**
   * Refuses those that have waited long enough, and settles provisional admissions.
   *
   * @param passing how many queries, from any origin, have tables on this node
   */
  void tick(long passing, long now) {
    window.tick(now);
    overload.tick(turns.isEmpty() ? null : turns.element().waiting.element(), now);
    boolean isCrowded = passing + waiting >= ProvisionalAdmission.CROWD;
    for (Ticket ticket : List.copyOf(running)) {
      ticket.hadCompany |= isCrowded;
      review(ticket, now);
    }
    for (Auditor auditor : turns) {
      auditor.waiting.removeIf(ticket -> givesUp(ticket, now));
      forgetIfIdle(auditor);
    }
    turns.removeIf(auditor -> auditor.waiting.isEmpty());
  }

  /** Ends a running query's provisional admission, if it is time to. */
  void review(Ticket ticket, long now) {
    if (ticket.isConfirmed || !running.contains(ticket)) {
      return;
    }
    switch (ProvisionalAdmission.judge(
        ticket, waiting > 0 || overload.isOn(now) || !window.isOpen(), now)) {
      case PASSED -> {
        ticket.isConfirmed = true;
        ticket.decision.confirm();
      }
      case FAILED -> {
        finish(ticket, now);
        ticket.decision.refuse();
      }
      case GOES_ON -> {}
    }
  }

  int waiting() {
    return waiting;
  }

  double windowSize() {
    return window.size();
  }

  private boolean givesUp(Ticket ticket, long now) {
    long waited = now - ticket.arrivedAt;
    long needed =
        ticket.allowedMillis() / (overload.isOn(now) ? OVERLOADED_LAST_SHARE : LAST_SHARE);
    if (ticket.deadline - now > Math.max(needed, TICK_MILLIS)
        && !(ticket.isHurried && waited >= OVERLOADED_WAIT_MILLIS)) {
      return false;
    }
    overload.waitedInVain(ticket, now);
    waiting--;
    ticket.decision.refuse();
    return true;
  }

  private void start(Auditor auditor, Ticket ticket, long now) {
    ticket.startedAt = now;
    ticket.hadCompany = now - ticket.arrivedAt > ticket.allowedMillis() / LAST_SHARE;
    running.add(ticket);
    auditorsRunning += ++auditor.running == 1 ? 1 : 0;
    window.enter(ticket);
    overload.started();
    ticket.decision.admit(ticket);
  }

  private void forgetIfIdle(Auditor auditor) {
    if (auditor.running == 0 && auditor.waiting.isEmpty()) {
      auditors.remove(auditor.name);
    }
  }
}
