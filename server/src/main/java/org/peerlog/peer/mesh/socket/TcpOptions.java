package org.peerlog.peer.mesh.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;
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
  static final int RETRANSMISSION_MARGIN_MICROS = 20_000;

  /** Unlike CUBIC, it neither starts slowly after each quiet spell nor slows for a random loss. */
  private static final String CONGESTION_CONTROL = "bbr";

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_RTO_MIN_US = 45;
  private static final int TCP_INFO = 11;
  private static final int TCP_CONGESTION = 13;

  /** Of {@code tcpi_rtt} in {@code struct tcp_info}. */
  private static final int ROUND_TRIP_OFFSET = 68;

  /** And {@code tcpi_min_rtt}. */
  private static final int LEAST_ROUND_TRIP_OFFSET = 148;

  private static final Set<String> REFUSED = ConcurrentHashMap.newKeySet();
  private static final Logger LOG = LoggerFactory.getLogger(TcpOptions.class);
  private static final @Nullable Method DESCRIPTOR = findDescriptor();

  private TcpOptions() {}

  static void apply(SocketChannel channel) throws IOException {
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
    if (channel.supportedOptions().contains(ExtendedSocketOptions.TCP_KEEPIDLE)) {
      channel.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, QUIET_SECONDS);
      channel.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, QUIET_SECONDS);
    }
    var margin = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.nativeOrder());
    margin.putInt(RETRANSMISSION_MARGIN_MICROS);
    setIfAllowed(channel, "TCP_RTO_MIN_US", TCP_RTO_MIN_US, margin.array());
    setIfAllowed(channel, "TCP_CONGESTION", TCP_CONGESTION, CONGESTION_CONTROL.getBytes(US_ASCII));
  }

  /**
   * The kernel's smoothed estimate, or 0 if it can't be had. The other end's kernel acknowledges
   * packets however busy or paused its process is, so this measures distance alone.
   */
  static long roundTripNanos(SocketChannel channel) {
    return nanosInInfo(channel, ROUND_TRIP_OFFSET);
  }

  /** The same, but the least of the last few minutes. */
  static long leastRoundTripNanos(SocketChannel channel) {
    return nanosInInfo(channel, LEAST_ROUND_TRIP_OFFSET);
  }

  private static long nanosInInfo(SocketChannel channel, int offset) {
    var info = ByteBuffer.allocate(offset + Integer.BYTES);
    try {
      linuxSocket(channel).getRawOpt(IPPROTO_TCP, TCP_INFO, info);
      return 1000L * info.order(ByteOrder.nativeOrder()).getInt(offset);
    } catch (IOException | ChannelException e) {
      return 0;
    }
  }

  static void setIfAllowed(SocketChannel channel, String name, int option, byte[] value) {
    try {
      linuxSocket(channel).setRawOpt(IPPROTO_TCP, option, ByteBuffer.wrap(value));
    } catch (IOException | ChannelException e) {
      if (REFUSED.add(name)) {
        LOG.info(
            "This system refuses {}, so distant links will be slower; see \"Across the internet\""
                + " in docs/operations.md",
            name);
      }
    }
  }

  /** The same socket, for the options that Java has no name for. It must not be closed or kept. */
  static Socket linuxSocket(SocketChannel channel) throws IOException {
    if (DESCRIPTOR == null || !channel.isOpen()) {
      throw new IOException("the socket's descriptor cannot be had");
    }
    try {
      return new Socket((int) DESCRIPTOR.invoke(channel));
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  /** The jar's manifest exports this package of the JDK to us. */
  private static @Nullable Method findDescriptor() {
    try {
      return Epoll.isAvailable()
          ? Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal")
          : null;
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }
}
