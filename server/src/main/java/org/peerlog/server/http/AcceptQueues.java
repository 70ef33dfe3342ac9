package org.peerlog.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a port a second listening socket, so that a few addresses cannot fill the kernel's queue of
 * new connections for everyone. Linux only. Confined to the thread that accepts.
 *
 * <p>Invariant: the second queue is unused until an address floods the first. That address then
 * stays behind its own backlog, and all others move to the empty queue. Both are served in turn, so
 * an honest client that is taken for a flood loses nothing.
 */
@ChannelHandler.Sharable
final class AcceptQueues extends ChannelInboundHandlerAdapter {
  private static final int FLOOD_PER_SECOND = 128;
  private static final int MOST_FLOODERS = 64;
  private static final long REMEMBERED_NANOS = SECONDS.toNanos(30);

  private final ServerBootstrap server;
  private final Map<Integer, Integer> acceptedBySource = new HashMap<>();
  private final Map<Integer, Long> floodedAtBySource = new HashMap<>();
  private long countedSince = System.nanoTime();
  private @Nullable Channel first;

  /**
   * @param server must have {@code SO_REUSEPORT}, and put this handler on each of its sockets
   */
  AcceptQueues(ServerBootstrap server) {
    this.server = server;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (first == null) {
      first = context.channel();
      if (QueueFilter.attach(first, floodedAtBySource.keySet())) {
        Channel second = server.bind(first.localAddress()).channel();
        var _ =
            first
                .closeFuture()
                .addListener(
                    _ -> {
                      var _ = second.close();
                    });
      }
    }
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    if (((Channel) accepted).remoteAddress() instanceof InetSocketAddress client
        && changesFlooders(QueueFilter.sourceOf(client.getAddress()), System.nanoTime())) {
      var _ = QueueFilter.attach(context.channel(), floodedAtBySource.keySet());
    }
    context.fireChannelRead(accepted);
  }

  private boolean changesFlooders(int source, long now) {
    boolean changes = false;
    if (now - countedSince > SECONDS.toNanos(1)) {
      countedSince = now;
      acceptedBySource.clear();
      changes = floodedAtBySource.values().removeIf(at -> now - at > REMEMBERED_NANOS);
    }
    if (acceptedBySource.merge(source, 1, Integer::sum) == FLOOD_PER_SECOND
        && (floodedAtBySource.size() < MOST_FLOODERS || floodedAtBySource.containsKey(source))) {
      changes |= floodedAtBySource.put(source, now) == null;
    }
    return changes;
  }
}
