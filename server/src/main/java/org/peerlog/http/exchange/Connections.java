package org.peerlog.http.exchange;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how many connections clients hold, and how long each may keep the node waiting.
 *
 * <p>Invariant: strangers, who have shown no good token, never keep out anyone else. When there is
 * no room, the oldest of them makes it; and sending bytes slowly earns them no time.
 */
public final class Connections {
  /** Longer than common clients keep an idle connection, so that they are the ones to close it. */
  private static final Duration KEEP_ALIVE = Duration.ofMinutes(5);

  private final HttpLimits limits;
  private final Counter dropped;
  private final Map<HttpConnection, Client> open = new ConcurrentHashMap<>();
  private final SequencedSet<Client> strangers = new LinkedHashSet<>();

  public Connections(HttpLimits limits, MeterRegistry metrics) {
    this.limits = limits;
    this.dropped = metrics.counter("peerlog.http.connections.dropped");
    Gauge.builder("peerlog.http.connections", open, Map::size).register(metrics);
  }

  public void opened(HttpConnection connection) {
    var client = new Client(connection);
    open.put(connection, client);
    connection.closeHandler(_ -> client.forget());
    connection.exceptionHandler(_ -> client.drop());
    Client surplus;
    synchronized (strangers) {
      strangers.add(client);
      surplus = open.size() > limits.connections() ? strangers.removeFirst() : null;
    }
    if (surplus != null) {
      surplus.drop();
    }
  }

  /** Null once it has been dropped. */
  public @Nullable Client of(HttpServerRequest request) {
    return open.get(request.connection());
  }

  public void dropAll() {
    open.values().forEach(Client::drop);
  }

  public void dropOverdue() {
    long now = System.nanoTime();
    for (Client client : open.values()) {
      if (client.isAwaited && now - client.dueNanos > 0) {
        client.drop();
      }
    }
  }

  /** The far end of one connection. */
  public final class Client {
    private final HttpConnection connection;
    private final Channel channel;
    private volatile boolean isAwaited;
    private volatile long dueNanos;
    private boolean isKnown;

    private Client(HttpConnection connection) {
      this.connection = connection;
      // Vert.x closes a connection only after flushing it, which a client can put off for ever.
      this.channel = ((ConnectionBase) connection).channel();
      awaitProgress();
    }

    void authenticated() {
      if (!isKnown) {
        isKnown = true;
        synchronized (strangers) {
          strangers.remove(this);
        }
      }
    }

    /** The client must send or read something soon. */
    public void awaitProgress() {
      await(limits.patience());
    }

    void awaitNextRequest() {
      await(isKnown ? KEEP_ALIVE : limits.patience());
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
        dropped.increment();
        var first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
      }
    }

    private void await(Duration time) {
      dueNanos = System.nanoTime() + time.toNanos();
      isAwaited = true;
    }

    private boolean forget() {
      synchronized (strangers) {
        strangers.remove(this);
      }
      return open.remove(connection) != null;
    }
  }
}
