package org.peerlog.server.http.exchange;

import io.netty.channel.Channel;
import java.util.function.BiConsumer;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.FairQueue;
import org.peerlog.datalog.fairness.Usage;

/**
 * Limits the rate of TLS handshakes, which cost a node much more than they cost a client to ask
 * for, and come before any token. Connections beyond the rate wait unread, and their network
 * addresses take turns, so a flood delays only the address that it comes from. Safe for many
 * threads.
 */
public final class HandshakeQueue {
  private static final long TICK_MILLIS = 10;

  private final double perTick;
  private final int burst;

  /** No usage is counted, since all handshakes cost the same. */
  private final FairQueue<Handshake> waiting = new FairQueue<>(new Usage(TICK_MILLIS));

  private record Handshake(Channel channel, Runnable start) {}

  private final BiConsumer<Long, Runnable> later;
  private double allowance;

  /**
   * @param burst how many an idle node saves up
   * @param later runs a task after so many milliseconds. The queue stops asking for that when the
   *     allowance is full, so a node that nobody connects to is not woken.
   */
  public HandshakeQueue(int perSecond, int burst, BiConsumer<Long, Runnable> later) {
    this.burst = burst;
    this.later = later;
    perTick = perSecond * TICK_MILLIS / 1000.0;
    allowance = burst;
  }

  /** Call it on the connection's event loop, where {@code start} will run too, now or later. */
  public void add(Connections.Client client, Runnable start) {
    Channel channel = client.channel();
    var handshake = new Handshake(channel, start);
    if (takeOrWait(client.stranger(), handshake)) {
      start.run();
    } else {
      channel.config().setAutoRead(false);
      var _ = channel.closeFuture().addListener(_ -> forget(client.stranger(), handshake));
    }
  }

  private synchronized void tick() {
    allowance = Math.min(allowance + perTick, burst);
    for (; allowance >= 1 && waiting.poll(0) instanceof Handshake next; allowance--) {
      Channel channel = next.channel;
      channel
          .eventLoop()
          .execute(
              () -> {
                if (channel.isOpen()) {
                  next.start.run();
                  channel.config().setAutoRead(true);
                }
              });
    }
    if (!isFull()) {
      later.accept(TICK_MILLIS, this::tick);
    }
  }

  private boolean isFull() {
    return allowance >= burst;
  }

  private synchronized boolean takeOrWait(Asker address, Handshake handshake) {
    if (isFull()) {
      later.accept(TICK_MILLIS, this::tick);
    }
    if (allowance >= 1) {
      allowance--;
      return true;
    }
    waiting.add(address, handshake);
    return false;
  }

  private synchronized void forget(Asker address, Handshake handshake) {
    waiting.remove(address, handshake);
  }
}
