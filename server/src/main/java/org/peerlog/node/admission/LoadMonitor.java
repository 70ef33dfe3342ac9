package org.peerlog.node.admission;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.peerlog.engine.wire.LoadNote;

/**
 * Writes the {@link LoadNote} in each frame that one worker sends, and tells the {@link Forecast}
 * what the worker measures and hears. Confined to that worker.
 */
public final class LoadMonitor {
  /** How busy the worker is, is a mean over about this long. */
  public static final double BUSY_MEMORY_MILLIS = 200;

  private static final int IDLE_PERCENT = 20;

  private final Forecast forecast;
  private final Int2ObjectMap<LinkDelay> links = new Int2ObjectOpenHashMap<>();
  private long turnBeganAt;
  private long lastTurnMillis;
  private double busyShare;
  private long busyAt;

  LoadMonitor(Forecast forecast) {
    this.forecast = forecast;
  }

  public void beginTurn(long now) {
    turnBeganAt = now;
  }

  public void endTurn(long now) {
    lastTurnMillis = now - turnBeganAt;
    if (lastTurnMillis > 0) {
      busyShare = busyShare(now);
      busyAt = now;
    }
  }

  /** Call it only during a turn. */
  public int busyPercent(long now) {
    return (int) (100 * busyShare(now));
  }

  private double busyShare(long now) {
    double atStart =
        busyShare * StrictMath.exp(Math.min(0, busyAt - turnBeganAt) / BUSY_MEMORY_MILLIS);
    return 1 - (1 - atStart) * StrictMath.exp((turnBeganAt - now) / BUSY_MEMORY_MILLIS);
  }

  public void sending(byte[] frame, int backlogMillis, long now) {
    forecast.note(backlogMillis, now).writeTo(frame);
    LoadNote.writeClock(frame, now);
  }

  /** For a frame that is known to be well formed. A slow link counts as its sender's backlog. */
  public void received(int sender, byte[] frame, long now) {
    LinkDelay link = links.computeIfAbsent(sender, _ -> new LinkDelay());
    long unreadMillis = lastTurnMillis + now - turnBeganAt;
    boolean isIdle = LoadNote.busyPercentOf(frame) < IDLE_PERCENT;
    int linkMillis = link.backlogMillis(LoadNote.clockOf(frame), unreadMillis, isIdle, now);
    forecast.hear(sender, LoadNote.of(frame).plus(linkMillis), now);
  }

  /** That node may come back with another clock. */
  public void lost(int sender) {
    links.remove(sender);
  }

  /** Call it at each tick, with the worker's own backlog. */
  public void measured(int backlogMillis, long now) {
    forecast.measured(backlogMillis, now);
  }
}
