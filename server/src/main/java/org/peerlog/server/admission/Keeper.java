package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.BookingFrame;
import org.peerlog.datalog.engine.wire.LoadNote;

/**
 * This origin's places in the {@link Book} of a busy node that its queries need. A light load uses
 * the spare places that every frame from there offers. Beyond those, each query asks.
 *
 * <p>Invariant: the keeper is told how many places are held or wanted in all, and never a change.
 * So the next frame makes up for any that was lost, and for a restart of either node.
 */
final class Keeper {
  /** While one question is unanswered, the queries of this long share the next. */
  private static final long GATHER_MILLIS = 200;

  /** A new count that has found no frame to ride on for this long gets one of its own. */
  private static final long NEWS_MILLIS = 1000;

  private static final int FEW_PLACES = 8;

  private record Asked(Ticket ticket, long claim) {}

  final Neighbour neighbour;
  private final List<Ticket> unasked = new ArrayList<>();
  private final Long2ObjectMap<Asked> asked = new Long2ObjectLinkedOpenHashMap<>();

  private long questions;
  private long askedAt;

  /** The queries that hold a place there, or have asked for one. */
  private int claimed;

  private int ended;

  /** What the keeper takes {@link #claimed} to be, and how often it has been told. */
  private volatile int told;

  private long claims;

  /** The offer's spare places are beyond so many. */
  private volatile int offeredBeyond;

  private volatile boolean hasNews;
  private long newsDueAt = Long.MAX_VALUE;
  private long refusedAt = Long.MIN_VALUE;
  private long pausedUntil = Long.MIN_VALUE;
  private long refusedMillisLeft;

  Keeper(Neighbour neighbour) {
    this.neighbour = neighbour;
  }

  /** Whether it has just refused a query with about as much time, and wants to hear of no more. */
  boolean isPausedFor(Ticket ticket, long now) {
    return now < pausedUntil && 0.8 * (ticket.deadline - now) <= refusedMillisLeft;
  }

  boolean isFull(long now) {
    return hasLatelyRefused(now) || (claimed > 0 && neighbour.saysItIsFull());
  }

  private boolean hasLatelyRefused(long now) {
    return now - WaitingList.OVERLOAD_MILLIS < refusedAt;
  }

  boolean holdsFewPlaces() {
    return claimed + unasked.size() < FEW_PLACES;
  }

  boolean hasSparePlaceFor(Ticket ticket, long now) {
    return claimed + unasked.size() + 1 <= offeredBeyond + spareFor(ticket, now);
  }

  /** A keeper that does not answer has met a fault, and a light load must go on without it. */
  private boolean isExcused(long now) {
    return neighbour.isSilent
        || (!hasLatelyRefused(now)
            && claimed <= 2 * offeredBeyond + 1 + neighbour.itsOffer.places());
  }

  private long spareFor(Ticket ticket, long now) {
    LoadNote.Offer offer = neighbour.itsOffer;
    double room = WaitingList.STANDING_SHARE * (ticket.deadline - now) - offer.bookedMillis();
    double usualRoom =
        WaitingList.STANDING_SHARE * Book.USUAL_DEADLINE_MILLIS - offer.bookedMillis();
    return Math.round(offer.places() * Math.clamp(room / Math.max(1, usualRoom), 0, 1));
  }

  /** Needs no lock. */
  void heardOffer() {
    offeredBeyond = told;
  }

  void take(long now) {
    claimed++;
    changed(now);
  }

  void ask(Ticket ticket) {
    unasked.add(ticket);
  }

  void release(boolean hasRun, long now) {
    claimed--;
    ended += hasRun ? 1 : 0;
    offeredBeyond = Math.min(offeredBeyond, claimed);
    changed(now);
  }

  /** Null if nothing need be sent now. */
  BookingFrame.@Nullable Ask takeQuestion(long now) {
    List<BookingFrame.Wish> wishes = new ArrayList<>(0);
    if (asked.isEmpty() || now - askedAt >= GATHER_MILLIS) {
      for (Ticket ticket : unasked) {
        if (ticket.isWaiting()) {
          asked.put(++questions, new Asked(ticket, claims + 1));
          wishes.add(new BookingFrame.Wish(questions, ticket.deadline - now, ticket.dueAt - now));
          askedAt = now;
          claimed++;
        }
      }
      unasked.clear();
    }
    return wishes.isEmpty() && now < newsDueAt ? null : new BookingFrame.Ask(wishes);
  }

  /**
   * @param pauseMillis for which to ask nothing, if it has refused any
   */
  void answered(BookingFrame.Reply reply, long pauseMillis, long now) {
    for (long number : reply.granted()) {
      if (asked.remove(number) instanceof Asked(Ticket ticket, _)) {
        ticket.bookedBy(this, now);
      }
    }
    for (long number : reply.refused()) {
      if (asked.remove(number) instanceof Asked(Ticket ticket, long claim)) {
        refusedMillisLeft =
            Math.max(now < pausedUntil ? refusedMillisLeft : 0, ticket.deadline - now);
        refusedAt = now;
        pausedUntil = now + pauseMillis;
        told = claim == claims ? told - 1 : told;
        if (ticket.isBesideAFlood()) { // Had that been known when it came, it would not have asked.
          changed(now);
          ticket.bookedBy(this, now);
        } else {
          release(false, now);
          ticket.refuse(Reason.KEEPER_FULL, now);
        }
      }
    }
  }

  /** Decides for the queries that can wait no longer for an answer. */
  void giveUpWaiting(long now) {
    for (var each = asked.values().iterator(); each.hasNext(); ) {
      Ticket ticket = each.next().ticket;
      if (now >= ticket.lastChanceAt || neighbour.isSilent) {
        boolean isExcused = isExcused(now);
        each.remove();
        if (isExcused) {
          ticket.isUnanswered |= !neighbour.isSilent;
          ticket.bookedBy(this, now);
        } else {
          refusedAt = now;
          release(false, now);
          ticket.refuse(Reason.KEEPER_SILENT, now);
        }
      }
    }
  }

  /** Needs no lock. */
  boolean hasNews() {
    return hasNews;
  }

  boolean isSlowToAnswer(long now) {
    return !asked.isEmpty() && now - askedAt > Admissions.TICK_MILLIS;
  }

  boolean mayNeedAFrame() {
    return newsDueAt != Long.MAX_VALUE || !asked.isEmpty() || !unasked.isEmpty();
  }

  void tell(byte[] frame) {
    int reported = Math.min(ended, LoadNote.Claim.MOST_ENDED);
    new LoadNote.Claim(claimed, reported).writeTo(frame);
    ended -= reported;
    told = claimed;
    claims++;
    hasNews = false;
    newsDueAt = Long.MAX_VALUE;
  }

  private void changed(long now) {
    hasNews = claimed != told || ended > 0;
    newsDueAt = claimed == told ? Long.MAX_VALUE : Math.min(newsDueAt, now + NEWS_MILLIS);
  }
}
