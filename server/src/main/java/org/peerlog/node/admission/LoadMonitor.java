package org.peerlog.node.admission;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.peerlog.engine.wire.LoadNote;

/**
 * Writes the {@link LoadNote} in each frame that one worker sends, and tells the {@link Forecast}
 * what the worker measures and hears. Confined to that worker.
 */
public final class LoadMonitor {
  private final Forecast forecast;
  private final Int2ObjectMap<LinkDelay> links = new Int2ObjectOpenHashMap<>();
  private long turnBeganAt;
  private long lastTurnMillis;

  LoadMonitor(Forecast forecast) {
    this.forecast = forecast;
  }

  public void beginTurn(long now) {
    turnBeganAt = now;
  }

  public void endTurn(long now) {
    lastTurnMillis = now - turnBeganAt;
  }

  public void sending(byte[] frame, int backlogMillis, long now) {
    forecast.note(backlogMillis, now).writeTo(frame);
    LoadNote.writeClock(frame, now);
  }

  /** For a frame that is known to be well formed. A slow link counts as its sender's backlog. */
  public void received(int sender, byte[] frame, long now) {
    LinkDelay link = links.computeIfAbsent(sender, _ -> new LinkDelay());
    int linkMillis =
        link.backlogMillis(LoadNote.clockOf(frame), lastTurnMillis + now - turnBeganAt, now);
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
