package org.peerlog.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.process.OpenFiles;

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
        public EventLoopGroup eventLoopGroup(
            int type, int count, ThreadFactory threads, int ratio) {
          return new ShortQuantumLoops(count, threads, ioHandlerFactory());
        }

        @Override
        public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap server) {
          super.configure(config, isDomainSocket, server);
          intercept(server);
        }
      };
    }
    return new NioTransport() {
      @Override
      public EventLoopGroup eventLoopGroup(int type, int count, ThreadFactory threads, int ratio) {
        return new ShortQuantumLoops(count, threads, ioHandlerFactory());
      }

      @Override
      public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap server) {
        super.configure(config, isDomainSocket, server);
        intercept(server);
      }
    };
  }

  /**
   * Netty's loops run tasks for up to a second before they look at their sockets. In a flood of
   * connections, a client could then lose its own before its request had been read.
   */
  private static final class ShortQuantumLoops extends MultiThreadIoEventLoopGroup {
    private static final long TASK_QUANTUM_MILLIS = 2;

    ShortQuantumLoops(int count, ThreadFactory threads, IoHandlerFactory handlers) {
      super(count, threads, handlers);
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
      return new SingleThreadIoEventLoop(
          this,
          executor,
          handlers,
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MILLIS);
    }
  }

  /**
   * Keeps the thread that accepts connections from running far ahead of the event loops. Until its
   * loop has seen a connection, no bound counts it, and the closing of others waits behind it. The
   * rest of a flood waits in the kernel.
   */
  private static final class AcceptPacer extends ChannelInboundHandlerAdapter {
    private static final int MOST_UNSEEN = 256;

    private final Semaphore room = new Semaphore(OpenFiles.share(16, MOST_UNSEEN));

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted)
        throws InterruptedException {
      // Only for so long, since this thread must also be able to close the listening socket.
      boolean hasRoom = room.tryAcquire(100, TimeUnit.MILLISECONDS);
      context.fireChannelRead(accepted);
      if (hasRoom) {
        ((Channel) accepted).eventLoop().execute(room::release);
      }
    }
  }

  private void intercept(ServerBootstrap server) {
    server.handler(new AcceptPacer());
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
