package org.peerlog.transport.netty.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class TcpOptionsTest {
  private final EpollSocketChannel socket = new EpollSocketChannel();

  @BeforeAll
  static void needsLinux() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void closeSocket() throws IOException {
    socket.fd().close();
  }

  @Test
  void aKernelThatCanRetransmitSoonerIsAskedTo() {
    String[] release = System.getProperty("os.version").split("\\D", -1);
    assumeTrue(100 * Integer.parseInt(release[0]) + Integer.parseInt(release[1]) >= 615);
    TcpOptions.apply(socket.config());
    var leastTimeout = new IntegerUnixChannelOption("TCP_RTO_MIN_US", 6, 45);
    assertThat(socket.config().getOption(leastTimeout)).isEqualTo(20_000);
  }

  @Test
  void anOptionThatTheKernelLacksIsNoReasonToDropTheConnection() {
    var unknown = new IntegerUnixChannelOption("UNKNOWN", 6, 9999);
    assertThatCode(() -> TcpOptions.setIfAllowed(socket.config(), unknown, 1))
        .doesNotThrowAnyException();
  }
}
