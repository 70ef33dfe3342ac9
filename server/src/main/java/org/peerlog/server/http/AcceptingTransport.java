package org.peerlog.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.UnixChannelOption;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.process.OpenFiles;

/**
 * Vert.x's sockets, with a say over each connection as soon as it is accepted. Vert.x itself tells
 * of a connection only after its TLS handshake, when most of its cost has been paid.
 *
 * @param onAccept is given the connection, and the action that hands it to Vert.x
 */
record AcceptingTransport(BiConsumer<Channel, Runnable> onAccept) implements Transport {
  @Override
  public String name() {
    return Transport.EPOLL != null && Transport.EPOLL.available() ? "epoll" : "nio";
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public io.vertx.core.spi.transport.Transport implementation() {
    if (name().equals("epoll")) {
      return new EpollTransport() {
        @Override
        public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap server) {
          super.configure(config, isDomainSocket, server);
          server.option(UnixChannelOption.SO_REUSEPORT, true);
          intercept(server, new AcceptQueues(server), new AcceptPacer());
        }
      };
    }
    return new NioTransport() {
      @Override
      public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap server) {
        super.configure(config, isDomainSocket, server);
        intercept(server, new AcceptPacer());
      }
    };
  }

  /**
   * Keeps the thread that accepts connections from running far ahead of the event loops. Until its
   * loop has seen a connection, no bound counts it, and the closing of others waits behind it. The
   * rest of a flood waits in the kernel.
   *
   * <p>A loop runs all its tasks before it looks at its sockets, so that replies which are due
   * leave before more requests are read. So a connection's room is given back only after the next
   * look. Otherwise a flood could push a client out before its request had been read.
   */
  @ChannelHandler.Sharable
  static final class AcceptPacer extends ChannelInboundHandlerAdapter {
    private static final int MOST_UNSEEN = 256;

    private final Semaphore room;

    AcceptPacer() {
      this(OpenFiles.share(16, MOST_UNSEEN));
    }

    AcceptPacer(int mostUnseen) {
      room = new Semaphore(mostUnseen);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted)
        throws InterruptedException {
      // Only for so long, since this thread must also be able to close the listening socket.
      boolean hasRoom = room.tryAcquire(100, TimeUnit.MILLISECONDS);
      context.fireChannelRead(accepted);
      if (hasRoom) {
        releaseOnceSeen((Channel) accepted);
      }
    }

    /** It must not throw, or Netty would take no connection for a second. */
    private void releaseOnceSeen(Channel accepted) {
      try {
        EventLoop loop = accepted.eventLoop();
        loop.execute(() -> afterNextLook(loop, room::release));
      } catch (IllegalStateException | RejectedExecutionException _) {
        room.release(); // No loop has taken it, since the server is just opening or closing.
      }
    }
  }

  /** Call it on that loop. Unlike a plain task, this one can't keep the loop from its sockets. */
  static void afterNextLook(EventExecutor loop, Runnable task) {
    var _ = loop.schedule(task, 0, TimeUnit.NANOSECONDS);
  }

  private void intercept(ServerBootstrap server, ChannelHandler... ofListeners) {
    server.handler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel listener) {
            listener.pipeline().addLast(ofListeners);
          }
        });
    ChannelHandler vertx = server.config().childHandler();
    server.childHandler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            onAccept.accept(channel, () -> channel.pipeline().addLast(vertx));
          }
        });
  }
}
