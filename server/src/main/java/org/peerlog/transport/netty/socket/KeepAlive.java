package org.peerlog.transport.netty.socket;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.socket.nio.NioChannelOption;
import jdk.net.ExtendedSocketOptions;

/**
 * Has the kernel keep a quiet connection's path open. Most links of a large consortium are quiet
 * for minutes, and firewalls and tunnels forget such paths: the next query to use one then stalls,
 * and takes a healthy node for dead. This is not the failure detector; {@code Liveness} is.
 */
public final class KeepAlive {
  /** Half of the shortest time after which paths are commonly forgotten. */
  private static final int QUIET_SECONDS = 15;

  private KeepAlive() {}

  public static void enable(ChannelConfig config) {
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (config instanceof EpollSocketChannelConfig epoll) {
      epoll.setTcpKeepIdle(QUIET_SECONDS).setTcpKeepIntvl(QUIET_SECONDS);
    } else {
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), QUIET_SECONDS);
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), QUIET_SECONDS);
    }
  }
}
