package org.peerlog.transport.netty.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tunes TCP for links that cross the internet, are quiet most of the time, and then carry one small
 * packet or a short burst. The measurements are in journal/packet-loss.md.
 */
public final class TcpOptions {
  /**
   * Firewalls and tunnels forget a quiet path, and the next query to use it then stalls. So the
   * kernel sends a keep-alive after half of the shortest time that they commonly allow. This is not
   * the failure detector; {@code Liveness} is.
   */
  private static final int QUIET_SECONDS = 15;

  /**
   * Nothing follows a lone packet to reveal its loss, so it is sent again only when a timer ends:
   * after a round trip plus this margin. Linux's default is 200 ms. It takes no less than two ticks
   * of its clock, which is 20 ms on some kernels, and it shortens its delayed acks to match.
   */
  private static final int RETRANSMISSION_MARGIN_MICROS = 20_000;

  /** Unlike CUBIC, it neither starts slowly after each quiet spell nor slows for a random loss. */
  private static final String CONGESTION_CONTROL = "bbr";

  private static final int IPPROTO_TCP = 6;
  private static final ChannelOption<Integer> TCP_RTO_MIN_US =
      new IntegerUnixChannelOption("TCP_RTO_MIN_US", IPPROTO_TCP, 45);
  private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, CONGESTION_CONTROL.length());

  private static final Set<ChannelOption<?>> REFUSED = ConcurrentHashMap.newKeySet();
  private static final Logger LOG = LoggerFactory.getLogger(TcpOptions.class);

  private TcpOptions() {}

  public static void apply(ChannelConfig config) {
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (config instanceof EpollSocketChannelConfig epoll) {
      epoll.setTcpKeepIdle(QUIET_SECONDS).setTcpKeepIntvl(QUIET_SECONDS);
      setIfAllowed(config, TCP_RTO_MIN_US, RETRANSMISSION_MARGIN_MICROS);
      setIfAllowed(config, TCP_CONGESTION, ByteBuffer.wrap(CONGESTION_CONTROL.getBytes(US_ASCII)));
    } else {
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), QUIET_SECONDS);
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), QUIET_SECONDS);
    }
  }

  static <T> void setIfAllowed(ChannelConfig config, ChannelOption<T> option, T value) {
    try {
      config.setOption(option, value);
    } catch (ChannelException e) {
      if (REFUSED.add(option)) {
        LOG.info(
            "This kernel refuses {}, so distant links will be slower; see \"Across the internet\""
                + " in docs/operations.md",
            option);
      }
    }
  }
}
