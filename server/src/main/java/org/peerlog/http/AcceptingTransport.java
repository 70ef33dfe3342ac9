package org.peerlog.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.http.exchange.Connections;

/**
 * Vert.x's sockets, with a say over each connection as soon as it is accepted. Vert.x itself tells
 * of a connection only after its TLS handshake, when most of its cost has been paid.
 *
 * @param connections says how many may wait for an event loop
 * @param onAccept is given the connection, and the action that hands it to Vert.x
 */
record AcceptingTransport(Connections connections, BiConsumer<Channel, Runnable> onAccept)
    implements Transport {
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
          intercept(server);
        }
      };
    }
    return new NioTransport() {
      @Override
      public void configure(TcpConfig config, boolean isDomainSocket, ServerBootstrap server) {
        super.configure(config, isDomainSocket, server);
        intercept(server);
      }
    };
  }

  /** Call it on that loop. Unlike a plain task, this one can't keep the loop from its sockets. */
  static void afterNextLook(EventExecutor loop, Runnable task) {
    var _ = loop.schedule(task, 0, TimeUnit.NANOSECONDS);
  }

  private void intercept(ServerBootstrap server) {
    server.handler(new AcceptPacer(connections));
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
