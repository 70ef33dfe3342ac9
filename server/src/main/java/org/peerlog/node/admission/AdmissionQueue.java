package org.peerlog.node.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Not thread-safe, and has no clock of its own. */
final class AdmissionQueue {
  /** How often to call {@link #tick}. */
  static final long TICK_MILLIS = 25;

  private static final int MAX_WAITING = 4096;
  private static final long TRIAL_MILLIS = 100;

  private final Window window;
  private final int tokenWindow;
  private final Map<Object, Token> tokens = new LinkedHashMap<>();

  /** The tokens that have a query waiting, in turn. */
  private final Deque<Token> turns = new ArrayDeque<>();

  private final Map<Ticket, Token> running = new LinkedHashMap<>();
  private int waiting;
  private long tickedAt;

  private long overloadedUntil = Long.MIN_VALUE;
  private long sampledAt;
  private int waitingAtSample;
  private boolean isGrowing;
  private double startsPerSecond;

  private record Token(Window window, Deque<Ticket> waiting) {}

  AdmissionQueue(int initialWindow, long now) {
    tokenWindow = initialWindow;
    window = new Window(tokenWindow + 2);
    tickedAt = now;
    sampledAt = now;
  }

  /** Follow this, and the other events, with {@link #admit}. */
  void arrive(Object name, long millisLeft, Ticket.Decision decision, long now) {
    Token token =
        tokens.computeIfAbsent(name, _ -> new Token(new Window(tokenWindow), new ArrayDeque<>()));
    if (token.waiting.isEmpty()) {
      turns.add(token);
    } else if (waiting >= MAX_WAITING) {
      decision.refuse();
      return;
    }
    token.waiting.add(new Ticket(name, millisLeft, decision, now));
    waiting++;
  }

  /** Starts as many of the waiting queries as there is room for. */
  void admit(long now) {
    for (int passedOver = 0; passedOver < turns.size() && window.hasRoom(); ) {
      Token token = turns.remove();
      if (token.window.hasRoom()) {
        start(token, now);
        passedOver = 0;
      } else {
        passedOver++;
      }
      if (!token.waiting.isEmpty()) {
        turns.add(token);
      }
    }
  }

  private void start(Token token, long now) {
    Ticket ticket = token.waiting.remove();
    waiting--;
    running.put(ticket, token);
    window.running++;
    token.window.running++;
    startsPerSecond++;
    ticket.startedAt = now;
    ticket.decision.admit(ticket);
  }

  /** A running query has had its verdict. */
  void finish(Ticket ticket, int hops, long now) {
    if (running.get(ticket) instanceof Token token) {
      charge(ticket, token, now);
      double places = Math.min(ticket.placesToAdd(), ticket.slowHops(hops, now));
      if (places < 0) {
        token.window.shrink(-places, now);
        window.shrink(-places, now);
      } else {
        window.grow(places);
        token.window.grow(places);
      }
      leave(ticket);
    }
  }

  /** A query no longer runs, and says nothing about load. Harmless to repeat. */
  void leave(Ticket ticket) {
    if (running.remove(ticket) instanceof Token token) {
      window.running--;
      token.window.running--;
    }
  }

  void tick(long now) {
    long millis = now - tickedAt;
    tickedAt = now;
    window.regain(millis);
    tokens.values().forEach(token -> token.window.regain(millis));
    startsPerSecond *= Math.exp(-millis / 1000.0);
    if (now - sampledAt >= 200) {
      isGrowing = waiting > 1.05 * waitingAtSample;
      waitingAtSample = waiting;
      sampledAt = now;
    }
    List.copyOf(running.keySet()).forEach(ticket -> review(ticket, now));
    turns.forEach(token -> token.waiting.removeIf(ticket -> givesUp(ticket, token, now)));
    turns.removeIf(token -> token.waiting.isEmpty());
    tokens.values().removeIf(token -> token.waiting.isEmpty() && token.window.isAtRest());
  }

  void review(Ticket ticket, long now) {
    if (!(running.get(ticket) instanceof Token token)) {
      return;
    }
    charge(ticket, token, now);
    if (ticket.isConfirmed) {
      return;
    }
    long age = now - ticket.arrivedAt;
    boolean isHeldUp = ticket.lostMillis() > age / 3 || isCongested(token, now);
    boolean isDue = ticket.deadline - now <= Math.clamp(age / 20, TICK_MILLIS, 500);
    if (isDue && isHeldUp) {
      leave(ticket);
      ticket.decision.refuse();
    } else if (isDue || (!isHeldUp && waiting == 0 && now - ticket.startedAt >= 100)) {
      ticket.isConfirmed = true;
      ticket.decision.confirm();
    }
  }

  private void charge(Ticket ticket, Token token, long now) {
    double places = ticket.newPlacesToTake();
    if (places > 0) {
      token.window.shrink(places, now);
      window.shrink(places, now);
    }
  }

  private boolean isCongested(Token token, long now) {
    return window.isCongested(now) || token.window.isCongested(now);
  }

  private boolean givesUp(Ticket ticket, Token token, long now) {
    long waited = now - ticket.arrivedAt;
    boolean isOverloaded = now < overloadedUntil;
    boolean isExcess =
        waited < 1000
            && isCongested(token, now)
            && (isOverloaded
                ? waited >= 250
                : waited >= 750
                    && isGrowing
                    && 1000 * waiting > (startsPerSecond + 1) * ticket.allowedMillis() / 2);
    long needed = Math.max(TICK_MILLIS, ticket.allowedMillis() / (isOverloaded ? 2 : 4));
    if (!isExcess && ticket.deadline - now > needed) {
      return false;
    }
    if (waited >= 250) {
      overloadedUntil = now + 10_000;
    }
    waiting--;
    ticket.decision.refuse();
    return true;
  }

  int waiting() {
    return waiting;
  }

  double windowSize() {
    return window.size();
  }
}
