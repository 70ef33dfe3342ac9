package org.peerlog.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerlog.http.exchange.Connections;

/** Runs the filter's program in the kernel. */
class SynFilterTest {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final Channel listener = new EpollServerSocketChannel();
  private final SynFilter filter = new SynFilter();

  @BeforeAll
  static void needsLinux() {
    assumeThat(Epoll.isAvailable()).isTrue();
  }

  @BeforeEach
  void listen() {
    listener.config().setAutoRead(false);
    var _ = loops.register(listener).syncUninterruptibly();
    var _ = listener.bind(new InetSocketAddress(0)).syncUninterruptibly();
  }

  @AfterEach
  void close() {
    var _ = listener.close().syncUninterruptibly();
    var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void itIgnoresOnlyTheAddressesThatItWasGiven() throws IOException {
    for (int other = 1; other <= 62; other++) {
      ignore("2001:db8:%d::".formatted(other));
    }
    ignore("127.0.0.2");
    ignore("127.0.0.3");
    assertThat(isHeard("127.0.0.1")).isTrue();
    assertThat(isHeard("127.0.0.2")).isFalse();
    assertThat(isHeard("127.0.0.3")).isFalse();
    filter.ignoreNobody(listener);
    assertThat(isHeard("127.0.0.2")).isTrue();
  }

  @Test
  void anIpv6ClientIsKnownByItsFirstEightBytes() throws IOException {
    assumeThat(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1"))).isNotNull();
    ignore("0.0.0.0");
    ignore("0:1::");
    ignore("0:0:0:1::");
    assertThat(isHeard("::1")).isTrue();
    ignore("::2");
    assertThat(isHeard("::1")).isFalse();
    assertThat(isHeard("127.0.0.1")).isTrue();
  }

  private void ignore(String address) {
    filter.ignore(listener, Connections.strangerAt(new InetSocketAddress(address, 0)));
  }

  /** On loopback the kernel answers within the call, so a short wait is enough. */
  private boolean isHeard(String address) throws IOException {
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    try (var socket = new Socket()) {
      socket.bind(new InetSocketAddress(address, 0));
      socket.connect(new InetSocketAddress(address, port), 900);
      return true;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }
}
