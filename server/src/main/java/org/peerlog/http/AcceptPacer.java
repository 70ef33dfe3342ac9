package org.peerlog.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.RejectedExecutionException;
import org.peerlog.fairness.Asker;
import org.peerlog.fairness.Shares;
import org.peerlog.http.exchange.Connections;
import org.peerlog.process.OpenFiles;

/**
 * Hands new connections to the event loops no faster than those take them in. Until its loop has
 * seen a connection, no bound counts it, and the closing of others waits behind it. Confined to the
 * thread that accepts connections.
 *
 * <p>Invariant: that thread never waits, because the kernel's queue is served in order and a flood
 * there would delay everybody. Connections wait here, unread, and their network addresses take
 * turns. When many wait, the kernel ignores the address with the most, until an eighth of them have
 * gone. Only when there is no room at all does that address lose its newest.
 *
 * <p>A loop runs all its tasks before it looks at its sockets, so that replies which are due leave
 * before more requests are read. So a connection's room is given back only after the next look.
 * Otherwise a flood could push a client out before its request had been read.
 */
final class AcceptPacer extends ChannelInboundHandlerAdapter {
  private static final int MOST_UNSEEN = 256;

  /** As many as the kernel's queue holds, so an honest crowd is put off no sooner than by that. */
  private static final int MANY_WAITING = 4096;

  private final int mostUnseen = OpenFiles.share(32, MOST_UNSEEN);
  private final Connections connections;

  /** The address whose turn is next comes first. */
  private final SequencedMap<Asker, Deque<Channel>> waiting = new LinkedHashMap<>();

  private final Shares shares = new Shares();
  private final SynFilter filter = new SynFilter();
  private int unseen;

  AcceptPacer(Connections connections) {
    this.connections = connections;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var channel = (Channel) accepted;
    Asker address = Connections.strangerAt(channel.remoteAddress());
    waiting.computeIfAbsent(address, _ -> new ArrayDeque<>()).addLast(channel);
    shares.add(address, 1);
    handOver(context);
    if (shares.ofMember(Asker.STRANGERS) > many()) {
      filter.ignore(context.channel(), largest());
    }
    if (shares.ofMember(Asker.STRANGERS) > connections.roomToWait()) {
      dropNewest(largest());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    dropAll();
    context.fireChannelInactive();
  }

  private void handOver(ChannelHandlerContext context) {
    while (unseen < mostUnseen && !waiting.isEmpty()) {
      var next = waiting.pollFirstEntry();
      Channel channel = next.getValue().removeFirst();
      shares.add(next.getKey(), -1);
      if (!next.getValue().isEmpty()) {
        waiting.putLast(next.getKey(), next.getValue());
      }
      context.fireChannelRead(channel);
      try {
        EventLoop loop = channel.eventLoop();
        loop.execute(() -> AcceptingTransport.afterNextLook(loop, () -> seen(context)));
        unseen++;
      } catch (IllegalStateException | RejectedExecutionException _) {
        dropAll(); // No loop took it, so the server is closing.
      }
    }
    if (shares.ofMember(Asker.STRANGERS) <= many() * 7L / 8) {
      filter.ignoreNobody(context.channel());
    }
  }

  /** Runs on the connection's loop. */
  private void seen(ChannelHandlerContext context) {
    try {
      context
          .executor()
          .execute(
              () -> {
                unseen--;
                handOver(context);
              });
    } catch (RejectedExecutionException _) {
      // The server has closed, and nothing waits.
    }
  }

  private int many() {
    return Math.min(MANY_WAITING, connections.roomToWait());
  }

  private void dropAll() {
    while (!waiting.isEmpty()) {
      dropNewest(largest());
    }
  }

  private Asker largest() {
    return requireNonNull(shares.largest(_ -> true));
  }

  private void dropNewest(Asker address) {
    Deque<Channel> own = requireNonNull(waiting.get(address));
    own.removeLast().unsafe().closeForcibly();
    shares.add(address, -1);
    if (own.isEmpty()) {
      waiting.remove(address);
    }
    connections.countDrop();
  }
}
