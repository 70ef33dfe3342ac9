package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.local.LocalChannel;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.peerlog.peer.process.Ports;

/** In what order one event loop does its work. */
class AcceptingTransportTest {
  /** Netty runs 64 tasks before it looks at its clock. */
  private static final int REPLIES = 100;

  private static final int FLOOD = 1500;

  private final Vertx vertx =
      Vertx.builder()
          .withTransport(new AcceptingTransport((_, start) -> start.run()))
          .with(new VertxOptions().setEventLoopPoolSize(1))
          .build();

  @AfterEach
  void close() {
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
  @EnabledOnOs(OS.LINUX)
  void aClientAtAnotherAddressDoesNotWaitBehindAFloodOfConnections() throws Exception {
    var seen = new AtomicInteger();
    var isBusy = new CompletableFuture<Boolean>();
    var haveAllCome = new CompletableFuture<Boolean>();
    var seenBeforeHonest = new CompletableFuture<Integer>();
    int port =
        listen(
            request -> {
              isBusy.complete(true);
              haveAllCome.orTimeout(30, SECONDS).join();
              if ("/honest".equals(request.path())) {
                seenBeforeHonest.complete(seen.get());
              }
              seen.incrementAndGet();
            });

    InetAddress node = InetAddress.getLoopbackAddress();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int i = 0; i < FLOOD; i++) {
        sockets.add(new Socket(node, port, InetAddress.ofLiteral("127.0.0.2"), 0));
        ask(sockets.getLast(), "/");
        isBusy.get(30, SECONDS);
      }
      sockets.add(new Socket(node, port));
      ask(sockets.getLast(), "/honest");
      haveAllCome.complete(true);
      assertThat(seenBeforeHonest.get(30, SECONDS)).isLessThan(FLOOD * 3 / 4);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aPortIsInUseOnlyWhileAServerListensThere() throws Exception {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    HttpServer server = vertx.createHttpServer().requestHandler(_ -> {}).listen(0, host).await();
    int port = server.actualPort();
    assertThatThrownBy(() -> Ports.requireUnused(host, port)).isInstanceOf(BindException.class);
    server.close().await();
    Ports.requireUnused(host, port);
  }

  /** Vert.x turns a connection away in the instant after the bind, and while it closes. */
  @Test
  void aConnectionThatNoLoopTakesDoesNotStopTheAccepting() {
    var listener = new EmbeddedChannel(new AcceptingTransport.AcceptPacer(1));
    var turnedAway = new LocalChannel();
    listener.writeInbound(turnedAway); // It throws what would make Netty pause for a second.
    var taken = new EmbeddedChannel();
    listener.writeInbound(taken);
    assertThat(listener.inboundMessages()).containsExactly(turnedAway, taken);
    assertThat(taken.hasPendingTasks()).as("it had the one room, and gives it back").isTrue();
  }

  private int listen(Handler<HttpServerRequest> handler) {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    return vertx.createHttpServer().requestHandler(handler).listen(0, host).await().actualPort();
  }

  private static void ask(Socket socket, String path) throws IOException {
    String request = "GET %s HTTP/1.1\r\nHost: a\r\n\r\n".formatted(path);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
  }
}
