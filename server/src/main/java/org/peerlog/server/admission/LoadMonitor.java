package org.peerlog.server.admission;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntSupplier;
import org.peerlog.datalog.engine.wire.LoadNote;

/**
 * Writes the {@link LoadNote} in each frame that one worker sends, and tells the {@link Forecast}
 * what the worker measures and hears. Confined to that worker.
 */
public final class LoadMonitor {
  /** How busy the worker is, is a mean over about this long. */
  public static final double BUSY_MEMORY_MILLIS = 200;

  /** What takes longer than this in one piece was probably a pause of the whole process. */
  static final long PAUSE_MILLIS = 250;

  /** A few large queries can cause so much backlog at a light load, while the book has room. */
  private static final int HARMLESS_MILLIS = 2400;

  /** Once a backlog has been reported, it is until there has been none for this long. */
  private static final long REPORTED_MILLIS = 2000;

  /** So much booked work is under way at other nodes, or on the network, and is no backlog. */
  private static final int USUAL_BOOKED_MILLIS = 800;

  /** At a worker that is less busy, all booked work is elsewhere. */
  private static final int FULL_PERCENT = 90;

  private static final int IDLE_PERCENT = 20;

  private final Forecast forecast;
  private final BulkArrivals bulk;
  private final Int2ObjectMap<LinkDelay> links = new Int2ObjectOpenHashMap<>();
  private long turnBeganAt;
  private long lastTurnMillis;
  private final IntSupplier hub;
  private final Book book;
  private final WaitingList waiting;

  /** The worker was so busy at that time, and has had work, or had none, ever since. */
  private double busyShare;

  private long countedUntil;
  private long reportsUntil = Long.MIN_VALUE;
  private boolean hasWork;
  private long unchargedMillis;

  /**
   * @param hub the busiest node that this one's queries need
   */
  LoadMonitor(
      Forecast forecast, BulkArrivals bulk, IntSupplier hub, Book book, WaitingList waiting) {
    this.book = book;
    this.waiting = waiting;
    this.bulk = bulk;
    this.forecast = forecast;
    this.hub = hub;
  }

  public void beginTurn(long now) {
    turnBeganAt = now;
    advance(now);
    hasWork = true;
  }

  /** A worker with more to do is busy between its turns too: sockets or others have its core. */
  public void endTurn(boolean hasMoreWork, long now) {
    lastTurnMillis = now - turnBeganAt;
    advance(now);
    hasWork = hasMoreWork;
  }

  public int busyPercent(long now) {
    advance(now);
    return (int) (100 * busyShare);
  }

  /** For how long the worker has been busy since this was last asked. */
  public long takeBusyMillis(long now) {
    advance(now);
    long millis = unchargedMillis;
    unchargedMillis = 0;
    return millis;
  }

  private void advance(long now) {
    long millis = now - countedUntil;
    countedUntil = now;
    if (millis > 0) {
      busyShare += ((hasWork ? 1 : 0) - busyShare) * Math.min(1, millis / BUSY_MEMORY_MILLIS);
      unchargedMillis += hasWork ? Math.min(millis, PAUSE_MILLIS) : 0;
    }
  }

  public void sending(byte[] frame, int backlogMillis, long now) {
    forecast.note(reported(backlogMillis, now), hub.getAsInt(), now).writeTo(frame);
    LoadNote.writeClock(frame, now);
  }

  /**
   * For a frame that is known to be well formed. A slow link counts as its sender's backlog, unless
   * the frame has waited behind {@link BulkArrivals}.
   */
  public void received(int sender, byte[] frame, long now) {
    LinkDelay link = links.computeIfAbsent(sender, _ -> new LinkDelay());
    long unreadMillis = lastTurnMillis + now - turnBeganAt;
    boolean isIdle = LoadNote.busyPercentOf(frame) < IDLE_PERCENT;
    int linkMillis = link.backlogMillis(LoadNote.clockOf(frame), unreadMillis, isIdle, now);
    bulk.received(sender, frame, now);
    if (linkMillis > 0 && bulk.hasAnySince(sender, now - link.lastDelayMillis())) {
      linkMillis = 0;
    }
    forecast.hear(sender, LoadNote.of(frame).plus(linkMillis), now);
  }

  /** That node may come back with another clock. */
  public void lost(int sender) {
    links.remove(sender);
  }

  /** Call it at each tick, with the worker's own backlog. */
  public void measured(int backlogMillis, long now) {
    forecast.measured(reported(backlogMillis, now), now);
  }

  /** In an overload the draw keeps the book short of full, so that origins seldom have to ask. */
  private int reported(int backlogMillis, long now) {
    // The book holds its largest holder in check, so others need not be refused on its account.
    if (backlogMillis - book.largestMillis() < HARMLESS_MILLIS
        && now >= reportsUntil
        && !waiting.isOverloaded(now)) {
      return 0;
    }
    int booked = busyPercent(now) >= FULL_PERCENT ? book.sharedMillis() : 0;
    int millis = Math.max(backlogMillis, booked - USUAL_BOOKED_MILLIS);
    reportsUntil = millis > HARMLESS_MILLIS / 5 ? now + REPORTED_MILLIS : reportsUntil;
    return millis;
  }
}
