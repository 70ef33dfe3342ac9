package org.peerlog.transport.netty.socket;

import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslProvider;

/** Whose sockets and whose TLS. The figures behind the choice are in journal/transport.md. */
public record Stack(
    String sockets,
    IoHandlerFactory handlers,
    ChannelFactory<SocketChannel> clients,
    ChannelFactory<ServerChannel> servers,
    SslProvider tls) {

  public static Stack choose(boolean allowNative) {
    SslProvider tls = allowNative && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    return allowNative && Epoll.isAvailable() ? epoll(tls) : nio(tls);
  }

  public static Stack epoll(SslProvider tls) {
    return new Stack(
        "epoll",
        EpollIoHandler.newFactory(),
        EpollSocketChannel::new,
        EpollServerSocketChannel::new,
        tls);
  }

  public static Stack nio(SslProvider tls) {
    return new Stack(
        "NIO", NioIoHandler.newFactory(), NioSocketChannel::new, NioServerSocketChannel::new, tls);
  }

  @Override
  public String toString() {
    return sockets + " and " + (tls == SslProvider.JDK ? "the JDK's TLS" : "BoringSSL");
  }
}
