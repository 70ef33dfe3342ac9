package org.peerlog.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.epoll.Epoll;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerlog.http.exchange.Connections;
import org.peerlog.process.OpenFiles;

/** In what order one event loop does its work. */
class AcceptingTransportTest {
  /** Netty runs 64 tasks before it looks at its clock. */
  private static final int REPLIES = 100;

  /** How many connections a loop is given before it has seen any, and how many more are many. */
  private static final int UNSEEN = 256;

  private static final int WAITING = 4096;

  private static final String FLOODER = "127.0.0.2";
  private static final String HONEST = "127.0.0.1";

  /** The address of each connection, as its loop takes it in. */
  private final BlockingQueue<String> takenIn = new LinkedBlockingQueue<>();

  private final CompletableFuture<Boolean> mayGoOn = new CompletableFuture<>();

  private final Vertx vertx =
      Vertx.builder()
          .withTransport(
              new AcceptingTransport(
                  new Connections(TestApi.ROOMY, new SimpleMeterRegistry()),
                  (channel, start) -> {
                    takenIn.add(((InetSocketAddress) channel.remoteAddress()).getHostString());
                    start.run();
                  }))
          .with(new VertxOptions().setEventLoopPoolSize(1))
          .build();

  @AfterEach
  void close() {
    mayGoOn.complete(true);
    vertx.close().await();
  }

  @Test
  void repliesThatAreDueLeaveBeforeMoreRequestsAreRead() throws Exception {
    var written = new AtomicInteger();
    var isBusy = new CompletableFuture<Boolean>();
    var hasNextCome = new CompletableFuture<Boolean>();
    var writtenBeforeNext = new CompletableFuture<Integer>();
    Handler<Void> slowReply =
        _ -> {
          LockSupport.parkNanos(100_000);
          written.incrementAndGet();
        };
    int port =
        listen(
            request -> {
              switch (String.valueOf(request.path())) {
                case "/busy" -> {
                  for (int reply = 0; reply < REPLIES; reply++) {
                    vertx.runOnContext(slowReply);
                  }
                  isBusy.complete(true);
                  hasNextCome.orTimeout(30, SECONDS).join();
                }
                case "/next" -> writtenBeforeNext.complete(written.get());
                default -> request.response().end();
              }
            });

    try (var first = new Socket(InetAddress.getLoopbackAddress(), port);
        var second = new Socket(InetAddress.getLoopbackAddress(), port)) {
      ask(second, "/");
      assertThat(second.getInputStream().read()).isPositive();
      ask(first, "/busy");
      isBusy.get(30, SECONDS);
      ask(second, "/next");
      hasNextCome.complete(true);
      assertThat(writtenBeforeNext.get(30, SECONDS)).isEqualTo(REPLIES);
    }
  }

  @Test
  void aFloodOfConnectionsHoldsUpNoOtherAddressAndLosesNone() throws Exception {
    assumeThat(Epoll.isAvailable()).isTrue();
    int port = listenAndHoldTheLoop();
    int flood = 0;
    while (isHeard(FLOODER, port)) {
      assertThat(++flood).as("connections before it is ignored").isLessThan(3 * WAITING);
    }
    assertThat(isHeard(HONEST, port)).as("the honest client is heard").isTrue();
    assertThat(isHeard(FLOODER, port)).as("the flooder is heard").isFalse();
    mayGoOn.complete(true);
    assertThat(nextTakenIn(UNSEEN + 2)).contains(HONEST);
    assertThat(nextTakenIn(flood - UNSEEN - 1)).hasSize(flood - UNSEEN - 1);
    connect(FLOODER, port).close();
  }

  @Test
  void aFloodFromManyAddressesHoldsOnlySoManyFiles() throws Exception {
    int port = listenAndHoldTheLoop();
    for (int i = 0; i < 9000; i++) {
      connect("127.1.%d.%d".formatted(i / 250, 1 + i % 250), port).close();
    }
    // Among addresses with as many, the highest loses.
    try (var surplus = connect("127.2.0.1", port)) {
      assertThat(surplus.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aCrowdBehindOneProxyWaitsAndLosesNoConnection() throws Exception {
    int crowd = 3000;
    int port = listenAndHoldTheLoop();
    for (int i = 0; i < crowd; i++) {
      connect(HONEST, port).close();
    }
    mayGoOn.complete(true);
    assertThat(nextTakenIn(crowd)).hasSize(crowd);
  }

  /** On loopback the kernel answers within the call, so a short wait is enough. */
  private static boolean isHeard(String from, int port) throws IOException {
    try (var _ = connect(from, port, 900)) {
      return true;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }

  private int listenAndHoldTheLoop() {
    assumeThat(OpenFiles.share(1, 16_384)).as("the limit on open files").isEqualTo(16_384);
    int port = listen(request -> request.response().end());
    var isHeld = new CompletableFuture<Boolean>();
    vertx.runOnContext(
        _ -> {
          isHeld.complete(true);
          mayGoOn.join();
        });
    isHeld.join();
    return port;
  }

  private List<String> nextTakenIn(int most) throws InterruptedException {
    var addresses = new ArrayList<String>();
    while (addresses.size() < most && takenIn.poll(30, SECONDS) instanceof String address) {
      addresses.add(address);
    }
    return addresses;
  }

  private static Socket connect(String from, int port) throws IOException {
    return connect(from, port, 30_000);
  }

  private static Socket connect(String from, int port, int millis) throws IOException {
    var socket = new Socket();
    socket.setSoLinger(true, 0); // So its port is free as soon as it is closed.
    socket.setSoTimeout(30_000);
    socket.bind(new InetSocketAddress(from, 0));
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), millis);
    return socket;
  }

  private int listen(Handler<HttpServerRequest> handler) {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    return vertx
        .createHttpServer(new HttpServerOptions().setAcceptBacklog(WAITING))
        .requestHandler(handler)
        .listen(0, host)
        .await()
        .actualPort();
  }

  private static void ask(Socket socket, String path) throws IOException {
    String request = "GET %s HTTP/1.1\r\nHost: a\r\n\r\n".formatted(path);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
  }
}
