package org.peerlog.node.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which queries run, which wait, and which are refused.
 *
 * <ol>
 *   <li>A query starts when there is room in two {@link Window}s. The node's shrinks when queries
 *       meet long queues at the nodes that they need. Its token's shrinks when that token's queries
 *       are costly enough to hold others up. Tokens take turns, and there are {@link Exemptions}
 *       for those that met no such queue.
 *   <li>A waiting query is refused in its first second if a window is congested and the queue is
 *       outgrowing it. Otherwise it is part of a burst, and waits for as long as it could finish.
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

  /** A token's window starts smaller than the node's by this much, to leave room for another. */
  private static final int SPARE_PLACES = 2;

  /** A waiting query is refused for overload between these ages, or not at all. */
  private static final long SHORT_WAIT_MILLIS = 250;

  private static final long LONG_WAIT_MILLIS = 1000;

  /** A burst is expected to have arrived within this time. */
  private static final long BURST_MILLIS = 750;

  /** The queue is growing if it has gained a twentieth in this time. */
  private static final long SAMPLE_MILLIS = 200;

  /** An overload is taken to last this long after a refusal, since small origins have few. */
  private static final long OVERLOAD_MILLIS = 10_000;

  private final Window window;
  private final Exemptions exemptions = new Exemptions();
  private final int tokenWindow;
  private final Map<Object, Token> tokens = new HashMap<>();
  private final Map<Ticket, Running> running = new LinkedHashMap<>();

  /** The tokens that have a query waiting, in turn. */
  private final Deque<Token> turns = new ArrayDeque<>();

  private int waiting;
  private long tickedAt;
  private long sampledAt;
  private int waitingAtSample;
  private boolean isGrowing;
  private boolean isQuiet;
  private long overloadedUntil = Long.MIN_VALUE;

  /** A count that decays in a second, and so is a rate. */
  private double startsPerSecond;

  private final class Token {
    final Object name;
    final Window window = new Window(tokenWindow);
    final Deque<Ticket> waiting = new ArrayDeque<>();

    /** One costly query at a time is ordinary use, and costs the token nothing. */
    @Nullable Ticket excused;

    Token(Object name) {
      this.name = name;
    }
  }

  private record Running(Token token, Window.Place inNode, Window.Place inToken) {}

  /**
   * @param tokenWindow how many queries a token may start before anything is known about the load
   */
  AdmissionQueue(int tokenWindow, long now) {
    this.tokenWindow = tokenWindow;
    window = new Window(tokenWindow + SPARE_PLACES);
    tickedAt = now;
    sampledAt = now;
  }

  /** Follow this, and the other events, with {@link #admit}. */
  void arrive(Object name, long millisLeft, Ticket.Decision decision, long now) {
    Token token = tokens.computeIfAbsent(name, Token::new);
    if (token.waiting.isEmpty()) {
      turns.add(token);
    } else if (waiting >= MAX_WAITING) {
      decision.refuse();
      return;
    }
    token.waiting.add(new Ticket(millisLeft, decision, now));
    waiting++;
  }

  /** Starts as many of the waiting queries as there is room for. */
  void admit(long now) {
    for (int passedOver = 0;
        passedOver < turns.size() && (window.hasRoom() || exemptions.hasRoom()); ) {
      Token token = turns.remove();
      boolean starts =
          token.window.hasRoom()
              && (window.hasRoom() || exemptions.take(token.name, token.waiting.element(), now));
      passedOver = starts ? 0 : passedOver + 1;
      if (starts) {
        Ticket ticket = token.waiting.remove();
        waiting--;
        startsPerSecond++;
        running.put(ticket, new Running(token, window.take(), token.window.take()));
        ticket.startedAt = now;
        ticket.decision.admit(ticket);
      }
      if (!token.waiting.isEmpty()) {
        turns.add(token);
      }
    }
  }

  /** A running query has had its verdict, at the end of a chain of so many messages. */
  void finish(Ticket ticket, int hops, long now) {
    if (running.get(ticket) instanceof Running run) {
      report(ticket, run, now);
      // Among few queries, slow hops are not a queue: they may have waited for a new connection.
      double ofNetwork = isQuiet ? 0 : ticket.networkPressure(hops, now);
      run.inNode.report(ofNetwork, now);
      exemptions.finished(run.token.name, ofNetwork > 0 ? 1 : ticket.nodePressure(now), now);
      exemptions.leave(ticket);
      running.remove(ticket);
      run.inNode.release(true);
      run.inToken.release(true);
    }
  }

  /** A query no longer runs, though it has not finished. Harmless to repeat. */
  void leave(Ticket ticket) {
    if (running.remove(ticket) instanceof Running run) {
      exemptions.leave(ticket);
      run.inNode.release(false);
      run.inToken.release(false);
    }
  }

  /**
   * @param sites how many queries, from any origin, have tables on this node
   */
  void tick(long sites, long now) {
    isQuiet = sites < FEW_SITES;
    long millis = now - tickedAt;
    tickedAt = now;
    exemptions.tick(now);
    window.pass(millis);
    tokens.values().forEach(token -> token.window.pass(millis));
    startsPerSecond *= Math.exp(-millis / 1000.0);
    if (now - sampledAt >= SAMPLE_MILLIS) {
      isGrowing = waiting > 1.05 * waitingAtSample;
      waitingAtSample = waiting;
      sampledAt = now;
    }
    List.copyOf(running.keySet()).forEach(ticket -> review(ticket, now));
    turns.forEach(token -> token.waiting.removeIf(ticket -> givesUp(ticket, token, now)));
    turns.removeIf(token -> token.waiting.isEmpty());
    tokens.values().removeIf(token -> token.waiting.isEmpty() && token.window.isAtRest());
  }

  /** Passes on what a running query has met, and confirms or refuses it if it is time to. */
  void review(Ticket ticket, long now) {
    if (!(running.get(ticket) instanceof Running run)) {
      return;
    }
    report(ticket, run, now);
    if (ticket.isConfirmed) {
      return;
    }
    // A query that is slow in itself must get a verdict that says so: asking again would not help.
    long age = now - ticket.arrivedAt;
    boolean isHeldUp = ticket.lostMillis(now) > age / 3 || window.isCongested(now);
    boolean isDue = ticket.deadline - now <= Math.clamp(age / 20, TICK_MILLIS, 500);
    if (isDue && isHeldUp) {
      run.inNode.report(Ticket.LATE_PRESSURE, now);
      leave(ticket);
      ticket.decision.refuse();
    } else if (isDue || (!isHeldUp && waiting == 0 && ticket.hasShownItself(isQuiet, now))) {
      ticket.isConfirmed = true;
      ticket.decision.confirm();
    }
  }

  private void report(Ticket ticket, Running run, long now) {
    run.inNode.report(ticket.nodePressure(now), now);

    double pressure = ticket.tokenPressure(now);
    if (pressure > 1 && !running.containsKey(run.token.excused)) {
      run.token.excused = ticket;
    }
    run.inToken.report(ticket.equals(run.token.excused) ? 0 : pressure, now);
    exemptions.report(
        run.token.name, ticket.nodePressure(now), run.token.window.isCongested(now), now);
  }

  /**
   * A burst and an overload both leave a queue that is long for the pace at which queries start,
   * but only an overload makes it go on growing. Once that has been seen, nobody new waits long.
   */
  private boolean givesUp(Ticket ticket, Token token, long now) {
    long waited = now - ticket.arrivedAt;
    boolean isOverloaded = now < overloadedUntil;
    boolean isOutgrown =
        isGrowing && 1000 * waiting / (startsPerSecond + 1) > ticket.allowedMillis() / 2.0;
    boolean isExcess =
        waited < LONG_WAIT_MILLIS
            && (isOverloaded ? waited >= SHORT_WAIT_MILLIS : waited >= BURST_MILLIS && isOutgrown)
            && (window.isCongested(now) || token.window.isCongested(now));
    long neededToRun = Math.max(TICK_MILLIS, ticket.allowedMillis() / (isOverloaded ? 4 : 8));
    if (!isExcess && ticket.deadline - now > neededToRun) {
      return false;
    }
    if (waited >= SHORT_WAIT_MILLIS) { // A shorter wait in vain only shows a short deadline.
      overloadedUntil = now + OVERLOAD_MILLIS;
    }
    waiting--;
    ticket.decision.refuse();
    return true;
  }

  boolean isEmpty() {
    return waiting == 0 && running.isEmpty();
  }

  int waiting() {
    return waiting;
  }

  double windowSize() {
    return window.size();
  }
}
