package org.peerlog.http.exchange;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the rate of TLS handshakes, which cost a node much more than they cost a client to ask
 * for, and come before any token. Connections beyond the rate wait unread, and their network
 * addresses take turns, so a flood delays only the address that it comes from. Safe for many
 * threads.
 */
public final class HandshakeQueue {
  /** How often to call {@link #tick}. */
  public static final long TICK_MILLIS = 10;

  /** An idle node saves up the handshakes of this many ticks. */
  private static final int BURST_TICKS = 10;

  private final double perTick;

  /**
   * By address, the next to be served first; and for each connection, what starts its handshake.
   */
  private final SequencedMap<Requester, SequencedMap<Channel, Runnable>> waiting =
      new LinkedHashMap<>();

  private double allowance;

  public HandshakeQueue(int perSecond) {
    perTick = perSecond * TICK_MILLIS / 1000.0;
    allowance = BURST_TICKS * perTick;
  }

  /** Call it on the connection's event loop, where {@code start} will run too, now or later. */
  public void add(Connections.Client client, Runnable start) {
    Channel channel = client.channel();
    if (takeOrWait(client.stranger(), channel, start)) {
      start.run();
    } else {
      channel.config().setAutoRead(false);
      var _ = channel.closeFuture().addListener(_ -> forget(client.stranger(), channel));
    }
  }

  public synchronized void tick() {
    allowance = Math.min(allowance + perTick, BURST_TICKS * perTick);
    for (; allowance >= 1 && !waiting.isEmpty(); allowance--) {
      var address = waiting.pollFirstEntry();
      Map.Entry<Channel, Runnable> next = address.getValue().pollFirstEntry();
      if (!address.getValue().isEmpty()) {
        waiting.putLast(address.getKey(), address.getValue());
      }
      Channel channel = next.getKey();
      channel
          .eventLoop()
          .execute(
              () -> {
                if (channel.isOpen()) {
                  next.getValue().run();
                  channel.config().setAutoRead(true);
                }
              });
    }
  }

  private synchronized boolean takeOrWait(Requester address, Channel channel, Runnable start) {
    if (allowance >= 1) {
      allowance--;
      return true;
    }
    waiting.computeIfAbsent(address, _ -> new LinkedHashMap<>()).put(channel, start);
    return false;
  }

  private synchronized void forget(Requester address, Channel channel) {
    waiting.computeIfPresent(
        address,
        (_, channels) -> {
          channels.remove(channel);
          return channels.isEmpty() ? null : channels;
        });
  }
}
