package org.peerlog.server.http.exchange;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.Shares;

/**
 * Bounds how many connections clients hold, and how long each may keep the node waiting. A
 * connection belongs to the token that it last showed, and until then to its network address.
 *
 * <p>Invariant: a new connection is always taken. When there is no room, whoever has the most
 * connections loses one. Strangers, who have shown no good token, can push out others only while
 * they have less than a quarter of all connections; and sending bytes slowly earns nobody time.
 */
public final class Connections {
  /** Longer than common clients keep an idle connection, so that they are the ones to close it. */
  private static final Duration KEEP_ALIVE = Duration.ofMinutes(5);

  /** The kernel's clock for sockets may be this coarse, and no deadline may end early. */
  private static final long KERNEL_TICK_MILLIS = 10;

  private final HttpLimits limits;
  private final Counter dropped;
  private final Map<Channel, Client> open = new ConcurrentHashMap<>();
  private final Map<EventLoop, BulkQueue> bulkQueues = new ConcurrentHashMap<>();

  /** How many connections each has. Guarded by this. */
  private final Shares shares = new Shares();

  /** The oldest first. Guarded by this. */
  private final Map<Asker, SequencedSet<Client>> clients = new HashMap<>();

  public Connections(HttpLimits limits, MeterRegistry metrics) {
    this.limits = limits;
    this.dropped =
        Counter.builder("peerlog.http.connections.dropped")
            .description("Connections that were dropped, as in a flood")
            .register(metrics);
    Gauge.builder("peerlog.http.connections", open, Map::size)
        .description("Open connections from clients")
        .register(metrics);
  }

  /** Call it as soon as the connection is accepted, before any TLS handshake. */
  public Client accepted(Channel channel) {
    var client = new Client(channel);
    Client surplus;
    synchronized (this) {
      open.put(channel, client);
      list(client);
      surplus = open.size() > limits.connections() ? leastEntitled() : null;
      if (surplus != null) {
        surplus.forget();
      }
    }
    var _ = channel.closeFuture().addListener(_ -> client.forget());
    if (surplus != null) {
      surplus.close();
    }
    return client;
  }

  /** Null once it has been dropped. */
  public @Nullable Client of(HttpConnection connection) {
    return open.get(((ConnectionBase) connection).channel());
  }

  public int count() {
    return open.size();
  }

  public void dropAll() {
    open.values().forEach(Client::drop);
  }

  /** Drops the clients that are overdue, and interrupts the requests whose tokens have ended. */
  public void sweep() {
    long now = System.nanoTime();
    for (Client client : open.values()) {
      if (client.isAwaited && now - client.dueNanos > 0 && !client.isStillReading()) {
        client.drop();
      } else if (client.current instanceof Exchange exchange) {
        exchange.check();
      }
    }
  }

  /** The oldest idle connection of whoever has the most, or else their newest. */
  private Client leastEntitled() {
    // The newcomer is a stranger, so strangers have at least one.
    Asker largest = shares.largest(member -> member != Asker.STRANGERS);
    if (largest == null || shares.ofMember(Asker.STRANGERS) > limits.connections() / 4) {
      largest = shares.largest(member -> member == Asker.STRANGERS);
    }
    SequencedSet<Client> own = requireNonNull(clients.get(largest));
    return own.stream().filter(each -> each.current == null).findFirst().orElse(own.getLast());
  }

  private void list(Client client) {
    shares.add(client.owner, 1);
    clients.computeIfAbsent(client.owner, _ -> new LinkedHashSet<>()).add(client);
  }

  private void unlist(Client client) {
    shares.add(client.owner, -1);
    requireNonNull(clients.get(client.owner)).remove(client);
    clients.remove(client.owner, Set.of());
  }

  /** One IPv6 client usually has all the addresses that begin with the same eight bytes. */
  private static Asker strangerAt(SocketAddress address) {
    if (!(address instanceof InetSocketAddress internet)) {
      return new Asker(Asker.STRANGERS, "");
    }
    int length = internet.getAddress() instanceof Inet6Address ? 8 : 4;
    return new Asker(
        Asker.STRANGERS, HexFormat.of().formatHex(internet.getAddress().getAddress(), 0, length));
  }

  /** The far end of one connection. */
  public final class Client {
    private final Channel channel;
    private final Asker stranger;
    private volatile Asker owner;
    private volatile @Nullable Exchange current;
    private volatile boolean isAwaited;
    private volatile long dueNanos;

    private Client(Channel channel) {
      this.channel = channel;
      this.stranger = strangerAt(channel.remoteAddress());
      this.owner = stranger;
      awaitProgress();
    }

    /** Who it is, going by its address alone. */
    Asker stranger() {
      return stranger;
    }

    public Channel channel() {
      return channel;
    }

    /** Runs the step in its turn: see {@link BulkQueue}. Call it on the connection's event loop. */
    void inTurn(Runnable step) {
      bulkQueues.computeIfAbsent(channel.eventLoop(), BulkQueue::new).add(owner, step);
    }

    /** How long ago its latest bytes reached this machine, or 0 if the kernel does not say. */
    public long unreadMillis() {
      try {
        return channel instanceof EpollSocketChannel socket
            ? Math.max(0, socket.tcpInfo().lastDataRecv() - KERNEL_TICK_MILLIS)
            : 0;
      } catch (ChannelException closed) {
        return 0;
      }
    }

    /**
     * How much longer a client that has bytes waiting for it may take to read more. Linux reports
     * room only when a third of a buffer of up to 4 MB is free, which may take a steady reader
     * minutes. But it sends more as soon as the client has room.
     */
    public Duration patienceLeftForReading() {
      try {
        if (channel instanceof EpollSocketChannel socket && !owner.isStranger()) {
          EpollTcpInfo tcp = socket.tcpInfo();
          // Bytes are also sent again to a client that has vanished, but it acknowledges nothing.
          return limits.patience().minusMillis(Math.max(tcp.lastDataSent(), tcp.lastAckRecv()));
        }
      } catch (ChannelException _) {
        // It has closed.
      }
      return Duration.ZERO;
    }

    private boolean isStillReading() {
      return channel.unsafe().outboundBuffer() instanceof ChannelOutboundBuffer unsent
          && unsent.totalPendingWriteBytes() > 0
          && patienceLeftForReading().isPositive();
    }

    void began(Exchange exchange) {
      current = exchange;
    }

    void ended(Exchange exchange) {
      if (exchange.equals(current)) {
        current = null;
      }
    }

    void authenticated(Asker asker) {
      if (!asker.equals(owner)) {
        synchronized (Connections.this) {
          if (open.containsKey(channel)) {
            unlist(this);
            owner = asker;
            list(this);
          }
        }
      }
    }

    /** The client must send or read something soon. */
    public void awaitProgress() {
      await(limits.patience());
    }

    void awaitNextRequest() {
      await(owner.isStranger() ? limits.patience() : KEEP_ALIVE);
    }

    /** Its token may well have been good, so it may keep the connection to ask again. */
    public void refusedUnread() {
      await(KEEP_ALIVE);
    }

    /** It is the node's turn, for as long as that takes. */
    public void awaitNothing() {
      isAwaited = false;
    }

    public boolean isReading() {
      return channel.isWritable();
    }

    /** Closes at once, whatever is unsent. Any thread may call. */
    public void drop() {
      if (forget()) {
        close();
      }
    }

    /** Vert.x closes a connection only after flushing it, which a client can put off for ever. */
    private void close() {
      dropped.increment();
      var first = channel.pipeline().firstContext();
      var _ = first == null ? channel.close() : first.close();
    }

    private void await(Duration time) {
      dueNanos = System.nanoTime() + time.toNanos();
      isAwaited = true;
    }

    private boolean forget() {
      synchronized (Connections.this) {
        boolean wasOpen = open.remove(channel) != null;
        if (wasOpen) {
          unlist(this);
        }
        return wasOpen;
      }
    }
  }
}
