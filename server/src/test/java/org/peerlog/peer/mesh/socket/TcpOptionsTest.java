package org.peerlog.peer.mesh.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class TcpOptionsTest {
  private final SocketChannel socket = SocketChannel.open();

  TcpOptionsTest() throws IOException {}

  @BeforeAll
  static void needsLinux() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void closeSocket() throws IOException {
    socket.close();
  }

  @Test
  void aKernelThatCanRetransmitSoonerIsAskedTo() throws IOException {
    String[] release = System.getProperty("os.version").split("\\D", -1);
    assumeTrue(100 * Integer.parseInt(release[0]) + Integer.parseInt(release[1]) >= 615);
    TcpOptions.apply(socket);
    assertThat(TcpOptions.linuxSocket(socket).getIntOpt(6, 45)).isEqualTo(20_000);
  }

  @Test
  void theKernelKnowsTheRoundTripOfAConnectionWhileItIsOpen() throws IOException {
    try (var port = ServerSocketChannel.open()) {
      port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      socket.connect(port.getLocalAddress());
      assertThat(TcpOptions.roundTripNanos(socket)).isPositive();
      socket.close();
      assertThat(TcpOptions.roundTripNanos(socket)).isZero();
    }
  }

  @Test
  void anOptionThatTheKernelLacksIsNoReasonToDropTheConnection() {
    assertThatCode(() -> TcpOptions.setIfAllowed(socket, "UNKNOWN", 9999, new byte[4]))
        .doesNotThrowAnyException();
  }
}
