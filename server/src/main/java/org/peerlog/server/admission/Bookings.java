package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.datalog.engine.wire.BookingFrame;
import org.peerlog.datalog.engine.wire.LoadNote;

/**
 * Books this node's queries with their {@link Keeper keepers}, and other origins' in its own {@link
 * Book}. Guarded by the lock of {@link Admissions}, except where a method says otherwise.
 */
final class Bookings {
  private static final long CHOICE_MILLIS = 250;

  /** A quiet origin hears of the hubs only in the replies to its first query. */
  private static final long FIRST_CHOICE_MILLIS = 20;

  /** So few are all fairly busy at a light load, and each asks enough to learn its hubs soon. */
  static final int FEW_NODES = 48;

  private static final int BUSY_PERCENT = 30;

  private static final long SLOW_REPLY_MILLIS = 60;

  /** Some visits need none. */
  private static final long NO_REPLY_MILLIS = 5000;

  private final int here;
  private final Book book;
  private final WaitingList waiting;
  private final Hubs hubs;
  private final Admissions.Host host;
  private final Map<Integer, Neighbour> neighbours = new ConcurrentHashMap<>();

  /** Every node with which this origin has booked. */
  private final Set<Keeper> everyKeeper = new LinkedHashSet<>();

  private final Int2ObjectMap<BookingFrame.Reply> replies = new Int2ObjectLinkedOpenHashMap<>();
  private List<Integer> chosen = List.of();
  private long choiceLapsesAt = Long.MIN_VALUE;
  private volatile int ownHub = LoadNote.NO_NODE;

  Bookings(int here, Book book, WaitingList waiting, Hubs hubs, Admissions.Host host) {
    this.here = here;
    this.book = book;
    this.waiting = waiting;
    this.hubs = hubs;
    this.host = host;
  }

  /** Needs no lock. */
  Neighbour neighbour(int node) {
    Neighbour known = neighbours.get(node);
    return known != null ? known : neighbours.computeIfAbsent(node, Neighbour::new);
  }

  /** Needs no lock. */
  int ownHub() {
    return ownHub;
  }

  /** Those with which a new query must book. */
  List<Keeper> keepers(long now) {
    choose(now);
    List<Keeper> keepers = new ArrayList<>(chosen.size());
    for (int node : chosen) {
      Neighbour other = neighbour(node);
      if (node != here && !other.isSilent) {
        Keeper keeper = other.keeper instanceof Keeper known ? known : new Keeper(other);
        other.keeper = keeper;
        everyKeeper.add(keeper);
        keepers.add(keeper);
      }
    }
    return keepers;
  }

  void choose(long now) {
    if (now >= choiceLapsesAt) {
      List<Neighbour> all = neighbours.values().stream().filter(each -> each.node != here).toList();
      all.forEach(each -> each.rankedBusyPercent = each.busyPercent);
      chosen = hubs.chooseKeepers(all, chosen);
      choiceLapsesAt = now + (chosen.isEmpty() ? FIRST_CHOICE_MILLIS : CHOICE_MILLIS);
      ownHub = chosen.isEmpty() ? hubs.busiest(all, chosen) : chosen.getFirst();
    }
  }

  void renewOffer(Neighbour origin, long now) {
    choose(now);
    origin.ownOffer = book.offerTo(origin.node, host.nodes(), now);
    origin.ownOfferLapsesAt = now + Admissions.TICK_MILLIS;
  }

  /**
   * @param wishes the last of the claim's places, which are new
   */
  void claimed(int origin, LoadNote.Claim claim, List<BookingFrame.Wish> wishes, long now) {
    Account account = book.accountOfOrigin(origin, now);
    account.end(claim.ended());
    book.hold(account, Math.max(0, claim.places() - wishes.size() - account.waiting));
    for (BookingFrame.Wish wish : wishes) {
      var request =
          new WaitingList.Request(
              account,
              now + wish.millisLeft(),
              now + Math.min(wish.patienceMillis(), Ticket.DUE_MILLIS),
              (hasPlace, _) -> {
                var reply =
                    replies.computeIfAbsent(
                        origin,
                        _ ->
                            new BookingFrame.Reply(
                                new ArrayList<>(), new ArrayList<>(), book.pauseMillis()));
                (hasPlace ? reply.granted() : reply.refused()).add(wish.number());
              });
      waiting.request(request, now);
    }
  }

  void answered(Keeper keeper, BookingFrame.Reply reply, long now) {
    // Origins that were refused together must not all come back together.
    double jitter = 0.5 + (host.randomLong() >>> 11) * 0x1p-53;
    long pause = Math.min(reply.pauseMillis(), WaitingList.OVERLOAD_MILLIS / 2);
    keeper.answered(reply, (long) (jitter * pause), now);
  }

  /** If that origin is still there, its next claim says what it holds. */
  void lost(int node) {
    if (book.findOrigin(node) instanceof Account account) {
      book.hold(account, 0);
    }
  }

  void giveUpWaiting(long now) {
    for (Keeper keeper : everyKeeper) {
      if (keeper.isSlowToAnswer(now)) {
        host.probe(keeper.neighbour.node);
      }
      keeper.giveUpWaiting(now);
    }
  }

  /** Sends the questions and replies that are due. Returns whether there were any. */
  boolean send(long now) {
    boolean hasSent = !replies.isEmpty();
    if (hasSent) {
      replies.forEach((node, reply) -> host.send(node, reply.encode()));
      replies.clear();
    }
    for (Keeper keeper : everyKeeper) {
      if (keeper.mayNeedAFrame() && keeper.takeQuestion(now) instanceof BookingFrame.Ask ask) {
        byte[] frame = ask.encode();
        keeper.tell(frame);
        host.send(keeper.neighbour.node, frame);
        hasSent = true;
      }
    }
    return hasSent;
  }

  boolean hasNews() {
    return everyKeeper.stream().anyMatch(Keeper::mayNeedAFrame);
  }

  /** Whether there are many other nodes, and they have mostly been busy. */
  boolean areManyNodesBusy() {
    var busy =
        neighbours.values().stream()
            .filter(Neighbour::hasSpoken)
            .mapToDouble(each -> each.busyPercent)
            .summaryStatistics();
    return host.nodes() > FEW_NODES
        && busy.getCount() > FEW_NODES / 3
        && busy.getAverage() > BUSY_PERCENT;
  }

  /** A hub that has just filled can say so only once it gets round to this origin's visit. */
  boolean isAHubSlowToReply(long now) {
    return keepers(now).stream()
        .mapToLong(keeper -> keeper.neighbour.owesReplySince)
        .anyMatch(since -> since < now - SLOW_REPLY_MILLIS && since > now - NO_REPLY_MILLIS);
  }

  boolean areKeepersIdle(long now) {
    return keepers(now).stream().allMatch(keeper -> keeper.neighbour.itsOffer.bookedMillis() == 0);
  }

  boolean isAnyNodeSilent() {
    return neighbours.values().stream().anyMatch(each -> each.isSilent);
  }

  boolean isAKeeperFull(long now) {
    return everyKeeper.stream().anyMatch(keeper -> keeper.isFull(now));
  }
}
