package org.peerlog.transport.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.codec.quic.QuicStreamType;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.Future;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import org.peerlog.config.NodeFolder;
import org.peerlog.transport.netty.socket.Tls;
import org.peerlog.trust.Credentials;

/**
 * Compares ways to recover from a lost packet, on links that are mostly quiet. Run it inside the
 * benchmark's emulated network, with a port whose packets are delayed there.
 *
 * <p>Arguments: a new folder, the port, the number of links, messages a second on each, their size
 * in bytes, the seconds to measure, and then the remedies, such as {@code cubic,rto}.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class LossTrial {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int TCP_THIN_LINEAR_TIMEOUTS = 16;
  private static final int TCP_RTO_MIN_US = 45;
  private static final int TCP_DELACK_MAX_US = 46;
  private static final int WARM_UP_SECONDS = 8;
  private static final int PROBE_MILLIS = 50;

  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
  private final SplittableRandom random = new SplittableRandom(1);
  private final LongArrayList delays = new LongArrayList();
  private final LongOpenHashSet seen = new LongOpenHashSet();
  private final Set<String> remedies;
  private final InetSocketAddress address;
  private final Credentials credentials;
  private final Tls tls;

  private LossTrial(Credentials credentials, int port, Set<String> remedies) {
    this.credentials = credentials;
    this.tls = Tls.of(credentials, SslProvider.OPENSSL);
    this.address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    this.remedies = remedies;
  }

  public static void main(String[] arguments) throws Exception {
    try (var mesh = new TestMesh(Path.of(arguments[0]), 2)) {
      var trial =
          new LossTrial(
              NodeFolder.open(mesh.home(0)).credentials(),
              Integer.parseInt(arguments[1]),
              Set.of(arguments[6].split(",", -1)));
      System.out.printf("%-22s", arguments[6]);
      trial.run(
          Integer.parseInt(arguments[2]),
          Double.parseDouble(arguments[3]),
          Integer.parseInt(arguments[4]),
          Integer.parseInt(arguments[5]));
    }
    System.exit(0);
  }

  private void run(int links, double rate, int bytes, int seconds) throws Exception {
    listen();
    try (var dials = Executors.newFixedThreadPool(50)) {
      for (int i = 0; i < links; i++) {
        dials.submit(
            () -> {
              List<Channel> link = new ArrayList<>(List.of(dial()));
              if (remedies.contains("twice")) {
                link.add(dial());
              }
              return loop.submit(() -> sendLater(link, rate, bytes));
            });
      }
    }
    SECONDS.sleep(WARM_UP_SECONDS);
    loop.submit(delays::clear).sync();
    long packets = -packetsSent();
    long cpuNanos = -cpuNanos();
    SECONDS.sleep(seconds);
    packets += packetsSent();
    cpuNanos += cpuNanos();
    Future<long[]> sorted = loop.submit(() -> delays.longStream().sorted().toArray());
    long[] all = sorted.get();
    System.out.printf(" n=%d", all.length);
    for (double quantile : new double[] {0.5, 0.9, 0.99, 0.9975, 0.999}) {
      System.out.printf(" p%s=%.0f", 100 * quantile, all[(int) (quantile * all.length)] / 1e6);
    }
    System.out.printf(
        " max=%.0f ms; %.2f packets and %.0f us of CPU a message%n",
        all[all.length - 1] / 1e6, (double) packets / all.length, cpuNanos / 1e3 / all.length);
  }

  private void sendLater(List<Channel> link, double rate, int bytes) {
    loop.schedule(
        () -> {
          long now = System.nanoTime();
          link.forEach(channel -> send(channel, now, bytes));
          sendLater(link, rate, bytes);
        },
        (long) (random.nextExponential() / rate * 1e6),
        MICROSECONDS);
  }

  private void send(Channel channel, long now, int bytes) {
    channel.writeAndFlush(
        channel.alloc().buffer().writeInt(bytes).writeLong(now).writeZero(bytes - 8));
    if (remedies.contains("trailer")) {
      sendEmpty(channel);
    } else if (remedies.contains("probe")) {
      loop.schedule(
          () -> {
            if (((EpollSocketChannel) channel).tcpInfo().unacked() == 1) {
              sendEmpty(channel);
            }
          },
          PROBE_MILLIS,
          MILLISECONDS);
    }
  }

  private static void sendEmpty(Channel channel) {
    channel.writeAndFlush(channel.alloc().buffer().writeInt(0));
  }

  private void listen() throws InterruptedException {
    if (!remedies.contains("quic")) {
      new ServerBootstrap()
          .group(loop)
          .channel(EpollServerSocketChannel.class)
          .option(ChannelOption.SO_REUSEADDR, true)
          .childHandler(tcpEnd(/* isServer= */ true))
          .bind(address)
          .sync();
      return;
    }
    var context =
        QuicSslContextBuilder.forServer(credentials.key(), null, credentials.certificate())
            .applicationProtocols("trial")
            .build();
    var streams =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            addReader(stream);
          }
        };
    udp(tuned(new QuicServerCodecBuilder()).sslContext(context).streamHandler(streams).build())
        .bind(address)
        .sync();
  }

  private Channel dial() throws Exception {
    if (!remedies.contains("quic")) {
      var client = new Bootstrap().group(loop).channel(EpollSocketChannel.class);
      return client.handler(tcpEnd(/* isServer= */ false)).connect(address).sync().channel();
    }
    var context =
        QuicSslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .applicationProtocols("trial")
            .build();
    Channel socket =
        udp(tuned(new QuicClientCodecBuilder()).sslContext(context).build())
            .bind(0)
            .sync()
            .channel();
    return QuicChannel.newBootstrap(socket)
        .streamHandler(new ChannelInboundHandlerAdapter())
        .remoteAddress(address)
        .connect()
        .get()
        .createStream(QuicStreamType.BIDIRECTIONAL, new ChannelInboundHandlerAdapter())
        .get();
  }

  private Bootstrap udp(ChannelHandler codec) {
    return new Bootstrap()
        .group(loop)
        .channel(EpollDatagramChannel.class)
        .option(ChannelOption.SO_RCVBUF, 8 << 20)
        .handler(codec);
  }

  private static <B extends QuicCodecBuilder<B>> B tuned(B builder) {
    return builder
        .maxAckDelay(1, MILLISECONDS)
        .initialMaxData(1 << 24)
        .initialMaxStreamDataBidirectionalLocal(1 << 24)
        .initialMaxStreamDataBidirectionalRemote(1 << 24)
        .initialMaxStreamsBidirectional(1);
  }

  private ChannelHandler tcpEnd(boolean isServer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        byte[] name = (remedies.contains("bbr") ? "bbr" : "cubic").getBytes(US_ASCII);
        channel
            .config()
            .setOption(
                new RawUnixChannelOption("congestion", IPPROTO_TCP, TCP_CONGESTION, name.length),
                ByteBuffer.wrap(name));
        if (remedies.contains("thin")) {
          set(channel, TCP_THIN_LINEAR_TIMEOUTS, 1);
        }
        // With "sender", the receiver stands for a kernel that lacks these options.
        if (remedies.contains("rto") && !(isServer && remedies.contains("sender"))) {
          set(channel, TCP_RTO_MIN_US, Integer.getInteger("rto", 20_000));
          set(channel, TCP_DELACK_MAX_US, Integer.getInteger("ack", 20_000));
        }
        channel
            .pipeline()
            .addLast((isServer ? tls.server() : tls.client()).newHandler(channel.alloc()));
        addReader(channel);
      }
    };
  }

  private static void set(Channel channel, int option, int value) {
    channel.config().setOption(new IntegerUnixChannelOption("tcp", IPPROTO_TCP, option), value);
  }

  private void addReader(Channel channel) {
    var reader =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
            if (message.isReadable() && seen.add(message.getLong(0))) {
              delays.add(System.nanoTime() - message.getLong(0));
            }
          }
        };
    channel.pipeline().addLast(new LengthFieldBasedFrameDecoder(1 << 24, 0, 4, 0, 4), reader);
  }

  /** By both ends, through the relay's device. */
  private static long packetsSent() throws IOException {
    return Files.readAllLines(Path.of("/proc/net/dev")).stream()
        .filter(line -> line.contains("relay:"))
        .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[10]))
        .sum();
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
