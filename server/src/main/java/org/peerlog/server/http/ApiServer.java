package org.peerlog.server.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.Channel;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.ServerSSLOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.peer.process.Ports;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.server.http.exchange.BodyStream;
import org.peerlog.server.http.exchange.Connections;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.HandshakeQueue;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.http.exchange.Resources;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The listening socket and its event loops. HTTP/1.1 only: a connection has one request at a time.
 */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final long SWEEP_MILLIS = 250;
  private static final int ACCEPT_BACKLOG = 4096;

  /** For each event loop. Either rate takes about a third of its time. */
  private static final int NATIVE_HANDSHAKES_PER_SECOND = 300;

  private static final int JDK_HANDSHAKES_PER_SECOND = 30;

  /** Or a crowd would wait for seconds to be refused, beside a loop with time to spare. */
  private static final int SAVED_HANDSHAKE_SECONDS = 7;

  private final HttpLimits limits;
  private final Vertx vertx;
  private final Connections connections;
  private final Routes routes;
  private final Counter busyRefusals;
  private final Queries queries;
  private volatile boolean isRestart;

  /** For the {@link WarmUp}, whose refusals must not show in the metrics. */
  private final Routes rehearsal;

  /** Null for plain HTTP. */
  private volatile @Nullable HandshakeQueue handshakes;

  private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
  private final List<HttpServer> browserServers = new CopyOnWriteArrayList<>();

  /** A thread for each task: an upload may wait long for its client, and must hold up no other. */
  private final ExecutorService background =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("http-background").factory());

  public ApiServer(Services services, HttpLimits limits) {
    this.limits = limits;
    this.queries = services.queries();
    this.connections = new Connections(limits, services.metrics());
    this.vertx =
        Vertx.builder()
            .withTransport(new AcceptingTransport(this::accepted))
            .with(
                new VertxOptions()
                    .setEventLoopPoolSize(limits.threads())
                    .setFileSystemOptions(
                        new FileSystemOptions()
                            .setClassPathResolvingEnabled(false)
                            .setFileCachingEnabled(false)))
            .build();
    var resources =
        new Resources(
            services.memory(), background, new FairSemaphore(limits.threads()), services.metrics());
    // Prometheus sees no increase in a counter that first appears with its first event.
    for (String status : List.of("401", "429", "500", "503")) {
      var _ =
          Counter.builder("peerlog.http.refusals")
              .description("Errors by status: 429 is overload, 503 a copy that is down, 500 a bug")
              .tag("status", status)
              .register(services.metrics());
    }
    this.busyRefusals = services.metrics().counter("peerlog.http.refusals", "status", "429");
    this.routes = new Routes(services, limits, connections, resources);
    var uncounted =
        new Resources(
            services.memory(), background, resources.processors(), new SimpleMeterRegistry());
    this.rehearsal = new Routes(services, limits, connections, uncounted);
  }

  /** Call it before {@link #listen}, if the node has served before. See {@link SlowStart}. */
  public void expectReturningClients() {
    isRestart = true;
  }

  /**
   * @param credentials null for plain HTTP
   * @throws IOException if the port can't be had
   */
  public void listen(String host, int port, @Nullable Credentials credentials) throws IOException {
    warmUp();
    open(host, port, credentials == null ? null : keys(credentials), servers);
    vertx.setPeriodic(SWEEP_MILLIS, _ -> routes.sweep());
  }

  /** After {@link #listen}. It serves the same routes, within the same limits. */
  public void listenForBrowsers(String host, int port, ConsoleCertificate certificate)
      throws IOException {
    open(host, port, certificate.options(), browserServers);
  }

  private void open(String host, int port, @Nullable KeyCertOptions keys, List<HttpServer> opened)
      throws IOException {
    Ports.requireUnused(host, port);
    var options =
        new HttpServerOptions().setHost(host).setPort(port).setHttp2ClearTextEnabled(false);
    options
        .setAcceptBacklog(ACCEPT_BACKLOG)
        .setMaxChunkSize(BodyStream.PART_BYTES)
        .setMaxHeaderSize(16 << 10);
    // There are no web sockets, and these would put a handler in every request's way.
    options.setPerFrameWebSocketCompressionSupported(false);
    options.setPerMessageWebSocketCompressionSupported(false);
    if (keys != null) {
      options.setSsl(true).setUseAlpn(false).setKeyCertOptions(keys);
      boolean isNative = OpenSSLEngineOptions.isAvailable();
      if (isNative) {
        options.setSslEngineOptions(new OpenSSLEngineOptions());
      }
      int perSecond =
          limits.threads() * (isNative ? NATIVE_HANDSHAKES_PER_SECOND : JDK_HANDSHAKES_PER_SECOND);
      if (handshakes == null) {
        handshakes =
            new HandshakeQueue(
                perSecond,
                SAVED_HANDSHAKE_SECONDS * perSecond,
                (millis, tick) -> vertx.setTimer(millis, _ -> tick.run()));
      }
    }
    Supplier<Deployable> oneLoop = () -> _ -> serve(options).onSuccess(opened::add);
    try {
      join(vertx.deployVerticle(oneLoop, new DeploymentOptions().setInstances(limits.threads())));
    } catch (CompletionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  /** New connections get the new certificate. */
  public void renew(Credentials credentials) {
    renew(servers, keys(credentials));
  }

  private static void renew(List<HttpServer> which, KeyCertOptions keys) {
    for (HttpServer server : which) {
      join(server.updateSSLOptions(new ServerSSLOptions().setKeyCertOptions(keys), true));
    }
  }

  public void renewForBrowsers(ConsoleCertificate certificate) {
    renew(browserServers, certificate.options());
  }

  /** Takes no more requests, and waits for those under way, but no longer than {@code grace}. */
  public void drain(Duration grace) {
    routes.stopAdmitting();
    var drained =
        Future.join(
            Stream.concat(servers.stream(), browserServers.stream())
                .map(server -> server.shutdown(grace))
                .toList());
    join(drained.timeout(grace.toMillis(), TimeUnit.MILLISECONDS).otherwiseEmpty());
  }

  @Override
  public void close() {
    routes.stopAdmitting();
    connections.dropAll();
    background.shutdownNow();
    join(vertx.close());
  }

  List<ApiRoute> routes() {
    return routes.table();
  }

  private void warmUp() {
    UnreadRefusals.Policy withTokens = (sender, _, _) -> sender != 0;
    Counter uncounted = new SimpleMeterRegistry().counter("rehearsed");
    var options = new HttpServerOptions().setHttp2ClearTextEnabled(false);
    options.setPerFrameWebSocketCompressionSupported(false);
    options.setPerMessageWebSocketCompressionSupported(false);
    HttpServer server = vertx.createHttpServer(options);
    server.connectionHandler(
        connection -> connected(connection, options.getHttp1Config(), withTokens, uncounted));
    server.requestHandler(rehearsal.router(vertx));
    try {
      join(server.listen(0, InetAddress.getLoopbackAddress().getHostAddress()));
      WarmUp.run(server.actualPort(), Duration.ofMillis(isRestart ? 3000 : 1500));
    } catch (IOException | CompletionException e) {
      LOG.warn("The first requests may be slow, since a trial request failed: {}", e.toString());
    } finally {
      join(server.close());
    }
  }

  private void accepted(Channel channel, Runnable start) {
    Connections.Client client = connections.accepted(channel);
    if (handshakes instanceof HandshakeQueue queue) {
      queue.add(client, start);
    } else {
      start.run();
    }
  }

  private void connected(
      HttpConnection connection,
      Http1ServerConfig config,
      UnreadRefusals.Policy policy,
      Counter refusals) {
    if (connections.of(connection) instanceof Connections.Client client) {
      connection.exceptionHandler(_ -> client.drop());
      RequestDecoder.install(
          client.channel().pipeline(),
          config,
          client::drop,
          new UnreadRefusals(policy, client, refusals));
    }
  }

  private Future<HttpServer> serve(HttpServerOptions options) {
    SlowStart slowStart =
        isRestart
            ? new SlowStart(connections::count, queries::noteColdCrowd, UnreadRefusals.nowMillis())
            : null;
    var crowd = new Crowd(connections::count, slowStart);
    HttpServer server = vertx.createHttpServer(options);
    server.connectionHandler(
        connection -> connected(connection, options.getHttp1Config(), crowd, busyRefusals));
    server.requestHandler(routes.router(vertx));
    server.exceptionHandler(_ -> {}); // A failed handshake is the client's to report.
    return server.listen();
  }

  private static KeyCertOptions keys(Credentials credentials) {
    return KeyCertOptions.wrap(credentials.keyManagers());
  }

  private static void join(Future<?> future) {
    var _ = future.toCompletionStage().toCompletableFuture().join();
  }
}
