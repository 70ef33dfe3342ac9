package org.peerlog.server.admission;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.wire.BookingFrame;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.LoadNote;

/**
 * Decides which queries run, and which are refused. Any thread may call.
 *
 * <ol>
 *   <li>A draw against the {@link Forecast} thins a lasting overload, at no cost to the full node.
 *   <li>A query that passes gets a {@link Ticket}, and starts once this node's {@link Book} and
 *       each {@link Keeper} has a place for it. That bounds the admitted work.
 *   <li>Prices are only estimates. So under load an answer is buffered, and a query that proves to
 *       have been booked in error gets 429 just before its first second is over. One that load
 *       makes late all the same gets 429 at its deadline, and not a verdict that calls it too big.
 * </ol>
 */
public final class Admissions implements Queries {
  /** How often to call {@link #tick} while it {@linkplain #needsTicks needs it}. */
  public static final long TICK_MILLIS = 50;

  /** A forecast comes and goes, so load is taken to last for this long after a sign of it. */
  private static final long LOADED_MILLIS = 3000;

  /** A query with less time than this has used a quarter of it by its last chance. */
  private static final long SHORT_DEADLINE_MILLIS = 3200;

  /** The same, in a crowd at a restarted node, whose first answers take seconds. */
  private static final long SHORT_COLD_DEADLINE_MILLIS = 2 * SHORT_DEADLINE_MILLIS;

  /** Behind a fault, even the queries of a light load pile up, though not to so many. */
  static final int CROWD_QUERIES = 16;

  /** The same, for the queries of all origins. */
  private static final int CROWD_SITES = 32;

  /**
   * A node's code is compiled, and its links are dialled, by its first queries. Until it has had
   * queries for this long, that looks like their own work, so any crowd counts as load.
   */
  private static final long COLD_MILLIS = 60_000;

  private static final long LONGEST_IDLE_WAIT_MILLIS = 1500;

  /** A query is quick if it takes under this share of its time. */
  private static final double QUICK_SHARE = 0.12;

  /** After so many, an origin takes the consortium to be warm. */
  private static final int FIRST_QUICK_QUERIES = 4;

  /** The world outside: real in a node, made up in a simulation. Nothing may block. */
  public interface Host {
    long nowMillis();

    /** Whoever knows a query's id can send answers, so it must not be guessable. */
    long randomLong();

    /** Runs the event later, on the thread of that query's engine. */
    void submit(long query, Consumer<Engine> event);

    void send(int node, byte[] frame);

    default void flush() {}

    /** See {@link org.peerlog.datalog.transport.Links#probe}. */
    void probe(int node);

    /** How many queries, from any origin, have tables on this node. */
    long sites();

    /** How many nodes the consortium has. */
    int nodes();

    default boolean hasMemory() {
      return true;
    }

    /** {@link #needsTicks} has become true. */
    default void resumeTicks() {}
  }

  final Hubs hubs = new Hubs();

  private final int node;
  private final Host host;
  private final Forecast forecast;
  private final Book book;
  private final WaitingList waiting;
  private final Bookings bookings;
  private final BulkArrivals bulk = new BulkArrivals();
  private final Counter refused;
  private final Counter withdrawn;
  private final Map<Reason, Counter> refusalsByReason = new EnumMap<>(Reason.class);
  private final Timer queued;

  private final StartQueue unstarted;
  private final Long2ObjectMap<RunningQuery> running = new Long2ObjectLinkedOpenHashMap<>();

  /** They wait for a place here, and came before any keeper was known. */
  private final List<Ticket> keeperless = new ArrayList<>();

  private long usedMillis;
  private long quickQueries;
  private volatile long loadedUntil = Long.MIN_VALUE;
  private volatile long crowdedUntil = Long.MIN_VALUE;
  private volatile long coldCrowdUntil = Long.MIN_VALUE;
  private volatile boolean needsTicks;

  /** Decisions are announced outside the lock. */
  private List<Runnable> decided = new ArrayList<>();

  public Admissions(int node, int workers, Host host, MeterRegistry metrics) {
    this.node = node;
    this.host = host;
    forecast = new Forecast(node, hubs);
    book = new Book(workers, host.nowMillis());
    waiting = new WaitingList(book);
    unstarted = new StartQueue(workers);
    bookings = new Bookings(node, book, waiting, hubs, host);
    refused =
        Counter.builder("peerlog.query.refused")
            .description("Queries refused as busy")
            .register(metrics);
    for (Reason reason : Reason.values()) {
      refusalsByReason.put(
          reason,
          Counter.builder("peerlog.query.refusals")
              .description("Queries that admission refused, by the reason")
              .tag("reason", reason.name().toLowerCase(Locale.ROOT))
              .register(metrics));
    }
    withdrawn =
        Counter.builder("peerlog.query.withdrawn")
            .description("Those of the refused queries that had begun to run")
            .register(metrics);
    queued =
        Timer.builder("peerlog.query.queue.delay")
            .description("Time in queues, along a query's longest chain of messages")
            .register(metrics);
    Gauge.builder("peerlog.query.waiting", () -> waiting.size() + unstarted.size())
        .description("Queries that wait for a place here, or for memory")
        .register(metrics);
    Gauge.builder("peerlog.query.booked", () -> book.holdings().all() / 1e3)
        .baseUnit("seconds")
        .description("The work that this node has promised to open queries")
        .register(metrics);
    Gauge.builder("peerlog.query.backlog", () -> forecast.millis(host.nowMillis()) / 1e3)
        .baseUnit("seconds")
        .description("The longest lasting wait at a node that this origin's queries often need")
        .register(metrics);
  }

  @Override
  public CompletionStage<Admission> admit(Question question) {
    var query = new RunningQuery(this, host, host.randomLong(), question, host.nowMillis());
    update(now -> arrive(query, now));
    return query.admission;
  }

  @Override
  public void noteColdCrowd() {
    coldCrowdUntil = host.nowMillis() + LOADED_MILLIS;
    loadedUntil = coldCrowdUntil;
  }

  private void arrive(RunningQuery query, long now) {
    int patience = Account.patienceOf(query.deadline - query.askedAt);
    Account account = book.accountOf(query.asker, QueryShape.of(query.question), patience, now);
    var ticket =
        new Ticket(
            book,
            waiting,
            account,
            query.askedAt,
            query.deadline,
            () -> unstarted.add(query),
            reason -> refuse(query, reason));
    query.ticket = ticket;
    // A keeper prices all of an origin's places alike, so those of many minutes would fill its
    // book.
    boolean needsKeepers = patience == 1 && !account.shape.isLocal;
    List<Keeper> keepers = needsKeepers ? bookings.keepers(now) : List.of();
    // Other nodes see only the origin, so it must itself put a flood's refusals on the flood.
    boolean isBystander = book.isBesideAFlood(account) || book.mainToken.hasRoomBeside(account);
    if (!isBystander && losesTheDraw(query, running.size() >= CROWD_QUERIES, now)) {
      ticket.refuse(Reason.BACKLOG, now);
    } else if (!isBystander && keepers.stream().anyMatch(each -> each.isPausedFor(ticket, now))) {
      ticket.refuse(Reason.KEEPER_FULL, now);
    } else if (isColdAndBehind(query, now)) {
      ticket.refuse(Reason.COLD, now);
    } else {
      // Among few nodes, each origin has so many queries that their questions share frames.
      boolean hasWonADraw =
          host.nodes() > Bookings.FEW_NODES
              && forecast.isDrawing(query.deadline - query.askedAt, now);
      ticket.book(keepers, isBystander, hasWonADraw, now);
      if (keepers.isEmpty() && needsKeepers && !isBystander && ticket.isWaiting()) {
        keeperless.add(ticket);
      }
    }
  }

  private boolean losesTheDraw(RunningQuery query, boolean hasCrowd, long now) {
    long allowed = query.deadline - query.askedAt;
    return query.ticket().account.shape.isLocal
        ? forecast.refusesHere(query.id, allowed, now)
        : forecast.refuses(query.id, allowed, hasCrowd, now);
  }

  /**
   * When all nodes are new, all are slow, and no book has a price. A young origin's only evidence
   * is then that its own last query is taking long.
   */
  private boolean isColdAndBehind(RunningQuery next, long now) {
    double longMillis = QUICK_SHARE * (next.deadline - next.askedAt);
    return usedMillis < COLD_MILLIS
        && quickQueries < FIRST_QUICK_QUERIES
        && running.values().stream()
            .anyMatch(
                each -> now - each.askedAt > longMillis && each.ticket().account.patience == 1)
        && bookings.areManyNodesBusy();
  }

  public void tick() {
    update(
        now -> {
          book.setLinkFull(forecast.isOwnLinkSaidToBeFull());
          keeperless.removeIf(each -> !each.isWaiting() || each.bookLate(bookings.keepers(now)));
          waiting.decideWaiting(now);
          bookings.giveUpWaiting(now);
          usedMillis += running.isEmpty() ? 0 : TICK_MILLIS;
          noteSignsOfLoad(now);
          boolean isLoaded = isLoaded(now);
          for (RunningQuery query : List.copyOf(running.values())) {
            setSmall(query, query.provesSmall(now));
            review(query, isLoaded, now);
          }
          unstarted.removeIf(query -> givesUp(query, now) || startsOutOfTurn(query, now));
          needsTicks = running.size() + unstarted.size() + waiting.size() > 0 || bookings.hasNews();
        },
        /* mayNeedTicks= */ false);
  }

  private void noteSignsOfLoad(long now) {
    if (forecast.hasSignOfLoad(now)) {
      loadedUntil = now + LOADED_MILLIS;
    }
    if (usedMillis < COLD_MILLIS && isCrowded()) {
      crowdedUntil = now + LOADED_MILLIS;
    }
    // Queries that wait for a silent node, while this one rests, have gathered and are no crowd.
    if (now < crowdedUntil
        && !book.hasBeenBusySince(now - 3 * TICK_MILLIS)
        && bookings.isAnyNodeSilent()) {
      crowdedUntil = now;
    }
  }

  /** False on a node that holds no query. */
  public boolean needsTicks() {
    return needsTicks;
  }

  /** Needs no lock. */
  boolean hasLatelySeenLoad() {
    long now = host.nowMillis();
    return now < Math.max(loadedUntil, crowdedUntil) || forecast.hasSignOfLoad(now);
  }

  /** Needs no lock. */
  boolean saysItIsFull(int other) {
    return bookings.neighbour(other).saysItIsFull();
  }

  private boolean isCrowded() {
    return running.size() + waiting.size() >= CROWD_QUERIES || host.sites() >= CROWD_SITES;
  }

  private boolean isLoaded(long now) {
    return now < Math.max(loadedUntil, crowdedUntil)
        || waiting.isOverloaded(now)
        || bookings.isAKeeperFull(now);
  }

  /**
   * Lets a query's rows go if load does not threaten it, or refuses it if load has made it late.
   */
  private void review(RunningQuery query, boolean isLoaded, long now) {
    if (query.mayAnswer.isDone()) {
      if (query.lacksAPeer) {
        release(query, /* hasEnded= */ true, now);
      }
      return;
    }
    query.loadedMillis += isLoaded ? TICK_MILLIS : 0;
    boolean isDue = query.deadline - now <= TICK_MILLIS;
    boolean isThreatened = isThreatened(query, isLoaded, now);
    if (query.lacksAPeer && (!isThreatened || query.countsAsAdmitted(now))) {
      release(query, /* hasEnded= */ true, now); // It takes no time from the others for now.
      decided.add(() -> query.mayAnswer.complete(true));
    } else if (query.isStalled
        && query.hasSomethingToSend()
        && !isLoaded
        && bookings.isAnyNodeSilent()) {
      decided.add(() -> query.mayAnswer.complete(true));
    } else if (!isThreatened) {
      if (query.hasSomethingToSend() && (isDue || isUnlikelyToBeQueued(query, now))) {
        decided.add(() -> query.mayAnswer.complete(true));
      }
    } else if (isDue) {
      withdraw(query, Reason.LATE, now);
    } else if (query.isAtLastChance(now) && wasBookedInError(query, isLoaded, now)) {
      if (query.wasStarved) {
        query.ticket().account.outrankedAt = query.askedAt;
      }
      withdraw(query, Reason.MISJUDGED, now);
    }
  }

  /**
   * A token's first query has no price, so a node's warning of a surge is all there is to go by.
   * Under load, a query that allows only a few seconds has no time to make up for a slow start.
   */
  private boolean wasBookedInError(RunningQuery query, boolean isLoaded, long now) {
    long shortMillis = now < coldCrowdUntil ? SHORT_COLD_DEADLINE_MILLIS : SHORT_DEADLINE_MILLIS;
    Account account = query.ticket().account;
    return (account.isUntried() && (query.wasStarved || account.isBehindAnOutranked(query.askedAt)))
        || query.ticket().isOneTooMany(now)
        || (isLoaded && query.deadline - query.askedAt < shortMillis);
  }

  private boolean isThreatened(RunningQuery query, boolean isLoaded, long now) {
    return isLoaded
        || waiting.isOverloadedFor(query.ticket().account, now)
        || ((query.ticket().isUnanswered || query.hasMetAFullNode) && host.sites() > 2)
        || query.isHeldUp(now);
  }

  private void withdraw(RunningQuery query, Reason reason, long now) {
    count(reason);
    withdrawn.increment();
    query.isWithdrawn = true;
    release(query, /* hasEnded= */ false, now);
    decided.add(() -> query.mayAnswer.complete(false));
  }

  private void count(Reason reason) {
    refused.increment();
    requireNonNull(refusalsByReason.get(reason)).increment();
  }

  /** A query reports a queue only once it has got through, so silence shows little in a crowd. */
  private boolean isUnlikelyToBeQueued(RunningQuery query, long now) {
    boolean isLocal = query.ticket().account.shape.isLocal;
    if (!isLocal && bookings.isAHubSlowToReply(now)) {
      return false;
    }
    boolean isColdAndBusy = usedMillis < COLD_MILLIS && book.hasBeenBusySince(query.askedAt);
    boolean cameInACrowd =
        query.startedAt >= query.ticket().dueAt || book.ownOpen() > running.size();
    boolean isAlone = host.sites() + waiting.size() <= 2 && !isColdAndBusy && !cameInACrowd;
    // A surge may have left each origin alone. Only the query's own reports can show that.
    return (isAlone
            && now - query.startedAt >= 3 * TICK_MILLIS
            && (isLocal || query.movesFreely(bookings.areKeepersIdle(now), now)))
        || (now - query.askedAt > Ticket.DUE_MILLIS && query.isWorkedOn(now));
  }

  synchronized void ending(RunningQuery query) {
    query.ticket().leaveKeepers(/* hasRun= */ true, host.nowMillis());
  }

  void ended(RunningQuery query, Verdict verdict, int nodes) {
    queued.record(verdict.stats().queuedMillis(), TimeUnit.MILLISECONDS);
    update(
        now -> {
          query.ticket().account.shape.isSpread |= nodes > 1;
          quickQueries +=
              now - query.askedAt < QUICK_SHARE * (query.deadline - query.askedAt) ? 1 : 0;
          // The tick that would have refused it may be late.
          if (query.equals(running.get(query.id))
              && !query.mayAnswer.isDone()
              && (verdict.isComplete() ? now > query.deadline : isLate(query, verdict))
              && isThreatened(query, isLoaded(now), now)) {
            withdraw(query, Reason.LATE, now);
          }
          release(query, /* hasEnded= */ true, now);
          bookings.choose(now);
        });
  }

  private static boolean isLate(RunningQuery query, Verdict verdict) {
    return verdict.missing().stream().anyMatch(each -> each.reason() == Missing.Reason.DEADLINE)
        && (!query.lacksAPeer || verdict.missing().stream().noneMatch(Missing::isUnreachable));
  }

  /** Harmless to repeat. */
  void leave(RunningQuery query) {
    update(now -> release(query, /* hasEnded= */ false, now));
  }

  /**
   * @param hasEnded false if it is cut short, and so says nothing of what such a query costs
   */
  private void release(RunningQuery query, boolean hasEnded, long now) {
    if (running.remove(query.id, query)) {
      unstarted.ended(query);
      setSmall(query, false);
      query.ticket().release(hasEnded, now);
      waiting.decideWaiting(now);
    }
  }

  private static void setSmall(RunningQuery query, boolean isSmall) {
    query.ticket().account.countSmall(Boolean.compare(isSmall, query.countsAsSmall));
    query.countsAsSmall = isSmall;
  }

  synchronized void workedLong(RunningQuery query, long millis) {
    query.ticket().account.workedLong(millis);
  }

  /** See {@link Book#worked}. */
  public synchronized void worked(
      long query, int origin, long millis, boolean isLong, boolean canWait, long busyMillis) {
    if (canWait && origin != node) {
      return; // It has no place here, and has only filled time that was spare.
    }
    Account account = origin == node ? null : book.findOrigin(origin);
    if (origin == node && running.get(query) instanceof RunningQuery own) {
      account = own.ticket().account;
      account.couldWait = canWait;
      own.workedHere(Math.min(millis, LoadMonitor.PAUSE_MILLIS));
    }
    book.worked(account, Math.min(millis, LoadMonitor.PAUSE_MILLIS), isLong, busyMillis);
  }

  public int workers() {
    return book.workers;
  }

  /** For one of this node's workers. */
  public LoadMonitor newMonitor() {
    return new LoadMonitor(forecast, bulk, bookings::ownHub, book, waiting);
  }

  /** Lets the news of bookings ride on an engine's frame. Seldom takes the lock. */
  public void sending(int to, byte[] frame, long now) {
    Neighbour other = bookings.neighbour(to);
    if (other.keeper instanceof Keeper keeper && keeper.hasNews()) {
      synchronized (this) {
        keeper.tell(frame);
      }
    }
    if (now >= other.ownOfferLapsesAt) {
      synchronized (this) {
        bookings.renewOffer(other, now);
      }
    }
    other.ownOffer.writeTo(frame);
    if (other.owesReplySince == Neighbour.NEVER && Codec.isBundle(frame)) {
      other.owesReplySince = now;
    }
  }

  /**
   * Call it as soon as a frame arrives, so that a booking does not wait for a worker that is full.
   *
   * @return whether the frame was for admission alone
   * @throws org.peerlog.datalog.value.MalformedException if such a frame is
   */
  public boolean received(int from, byte[] frame) {
    if (!LoadNote.isIn(frame)) {
      return false;
    }
    Neighbour other = bookings.neighbour(from);
    LoadNote.Claim claim = LoadNote.Claim.of(frame);
    BookingFrame booking = BookingFrame.decode(frame);
    if (booking == null) {
      other.heard(frame);
    } else if (booking instanceof BookingFrame.Reply reply
        && other.keeper instanceof Keeper keeper) {
      update(now -> bookings.answered(keeper, reply, now));
    }
    if (claim != null) {
      var wishes =
          booking instanceof BookingFrame.Ask ask ? ask.wishes() : List.<BookingFrame.Wish>of();
      update(
          now -> {
            bookings.claimed(from, claim, wishes, now);
            if (claim.ended() > 0) {
              waiting.decideWaiting(now);
            }
          },
          /* mayNeedTicks= */ !wishes.isEmpty());
    }
    return booking != null;
  }

  /**
   * That node's link is lost or suspected, or has answered again. Nobody waits for a silent one.
   */
  public void setSilent(int other, boolean isSilent) {
    bookings.neighbour(other).isSilent = isSilent;
  }

  public synchronized void lost(int other) {
    setSilent(other, true);
    bookings.lost(other);
  }

  private void update(LongConsumer event) {
    update(event, /* mayNeedTicks= */ true);
  }

  private void update(LongConsumer event, boolean mayNeedTicks) {
    List<Runnable> announcements;
    synchronized (this) {
      long now = host.nowMillis();
      event.accept(now);
      while (unstarted.size() > 0
          && host.hasMemory()
          && unstarted.poll(book.areWorkersFull(), now) instanceof RunningQuery query) {
        start(query, now);
      }
      if (bookings.send(now)) {
        decided.add(host::flush);
      }
      if (mayNeedTicks && !needsTicks) {
        needsTicks = true;
        decided.add(host::resumeTicks);
      }
      announcements = decided;
      decided = new ArrayList<>();
    }
    announcements.forEach(Runnable::run);
  }

  private void start(RunningQuery query, long now) {
    query.startedAt = now;
    running.put(query.id, query);
    decided.add(() -> query.admission.complete(query));
  }

  /**
   * Those ahead of it are only waiting for other nodes, as in a loop, and it may have to as well.
   */
  private boolean startsOutOfTurn(RunningQuery query, long now) {
    Account account = query.ticket().account;
    boolean starts =
        now - query.askedAt > LONGEST_IDLE_WAIT_MILLIS
            && !book.areWorkersFull()
            && account.cost.justEnded > book.workers
            && !account.isFlooding()
            && host.hasMemory();
    if (starts) {
      start(query, now);
    }
    return starts;
  }

  private void refuse(RunningQuery query, Reason reason) {
    count(reason);
    decided.add(() -> query.admission.complete(query.busy()));
  }

  /** Refuses a booked query that has not started, if it is now known not to fit. */
  private boolean givesUp(RunningQuery query, long now) {
    long left = query.deadline - now;
    long allowed = query.deadline - query.askedAt;
    // A full node that is not one of its keepers has had time to say so by now.
    boolean isMisjudged =
        query.isAtLastChance(now)
            && (wasBookedInError(query, isLoaded(now), now)
                || (!book.isBesideAFlood(query.ticket().account)
                    && losesTheDraw(query, /* hasCrowd= */ false, now)));
    Account account = query.ticket().account;
    boolean isBehindItsOwnFlood = account.isHogging() && book.holdingsBefore(account).all() > left;
    if (left > Math.max(TICK_MILLIS, allowed / 32) && !isMisjudged && !isBehindItsOwnFlood) {
      return false;
    }
    query.ticket().release(false, now);
    refuse(query, Reason.UNSTARTED);
    return true;
  }
}
