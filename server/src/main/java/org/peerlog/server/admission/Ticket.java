package org.peerlog.server.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One query's places: in its origin's {@link Book}, and with each {@link Keeper}.
 *
 * <p>Invariant: it is booked only once it has them all, and it gives back each that it ever gets.
 */
final class Ticket {
  /** Books decide by this age, when the burst that a query may have come in has all arrived. */
  static final long DUE_MILLIS = 550;

  /** Keepers are awaited for this much longer, which leaves time to refuse within a second. */
  private static final long REPLY_MILLIS = 250;

  private enum State {
    WAITING,
    BOOKED,
    OVER
  }

  final Account account;
  final long deadline;
  final long dueAt;
  final long lastChanceAt;

  /** Whether it has gone on without the answer of a keeper that may be full. */
  boolean isUnanswered;

  private final Book book;
  private final WaitingList waiting;
  private final Runnable whenBooked;
  private final Consumer<Reason> whenRefused;
  private final WaitingList.Request request;
  private final List<Keeper> bookedWith = new ArrayList<>(2);
  private State state = State.WAITING;
  private int lackingPlaces = 1;
  private boolean hasOwnPlace;

  Ticket(
      Book book,
      WaitingList waiting,
      Account account,
      long askedAt,
      long deadline,
      Runnable whenBooked,
      Consumer<Reason> whenRefused) {
    this.book = book;
    this.waiting = waiting;
    this.account = account;
    this.deadline = deadline;
    this.whenBooked = whenBooked;
    this.whenRefused = whenRefused;
    dueAt = askedAt + Math.min(DUE_MILLIS, (deadline - askedAt) / 8);
    lastChanceAt = lastChanceAt(dueAt, deadline);
    request = new WaitingList.Request(account, deadline, dueAt, this::decidedHere);
  }

  static long lastChanceAt(long dueAt, long deadline) {
    return dueAt + Math.min(REPLY_MILLIS, (deadline - dueAt) / 3);
  }

  /**
   * @param needsNoLeave whether it takes a place with each keeper whatever that has offered
   * @param hasWonADraw then a quiet origin need not ask, which costs a keeper as much as a visit
   */
  void book(List<Keeper> keepers, boolean needsNoLeave, boolean hasWonADraw, long now) {
    lackingPlaces += keepers.size();
    waiting.request(request, now);
    for (Keeper keeper : isWaiting() ? keepers : List.<Keeper>of()) {
      if (needsNoLeave
          || (hasWonADraw && keeper.holdsFewPlaces())
          || keeper.hasSparePlaceFor(this, now)) {
        keeper.take(now);
        bookedBy(keeper, now);
      } else {
        keeper.ask(this);
      }
    }
  }

  /** For one that is waiting, and has no keeper yet. Returns whether it now has. */
  boolean bookLate(List<Keeper> keepers) {
    lackingPlaces += keepers.size();
    keepers.forEach(keeper -> keeper.ask(this));
    return !keepers.isEmpty();
  }

  boolean isOneTooMany(long now) {
    return waiting.hasGivenTooMany(request, now);
  }

  boolean isBesideAFlood() {
    return book.isBesideAFlood(account);
  }

  boolean isBeyondCap() {
    return request.isBeyondCap;
  }

  boolean isWaiting() {
    return state == State.WAITING;
  }

  void bookedBy(Keeper keeper, long now) {
    if (isWaiting()) {
      bookedWith.add(keeper);
      gainPlace();
    } else {
      keeper.release(false, now);
    }
  }

  void refuse(Reason reason, long now) {
    if (isWaiting()) {
      account.cost.refused += reason == Reason.KEEPER_FULL ? 1 : 0;
      release(false, now);
      whenRefused.accept(reason);
    }
  }

  /** Harmless to repeat. */
  void release(boolean hasRun, long now) {
    if (state == State.OVER) {
      return;
    }
    state = State.OVER;
    waiting.cancel(request);
    account.end(hasRun ? 1 : 0);
    book.hold(account, account.cost.open - (hasOwnPlace ? 1 : 0));
    leaveKeepers(hasRun, now);
  }

  void leaveKeepers(boolean hasRun, long now) {
    bookedWith.forEach(keeper -> keeper.release(hasRun, now));
    bookedWith.clear();
  }

  private void decidedHere(boolean hasPlace, long now) {
    hasOwnPlace = hasPlace;
    if (hasPlace) {
      gainPlace();
    } else {
      refuse(Reason.ORIGIN_FULL, now);
    }
  }

  private void gainPlace() {
    if (--lackingPlaces == 0) {
      state = State.BOOKED;
      whenBooked.run();
    }
  }
}
