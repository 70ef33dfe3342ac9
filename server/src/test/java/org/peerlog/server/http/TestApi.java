package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Tokens;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.transport.LinkState;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.peer.access.Issuer;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.access.Token;
import org.peerlog.peer.access.TwoCopies;
import org.peerlog.peer.copy.Copy;
import org.peerlog.peer.disclosure.DisclosureLog;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.http.health.MachineState;

/** The real server on a real port, in front of a fake copy and an engine that the test plays. */
final class TestApi implements AutoCloseable {
  static final String QUERY = "{\"query\": \"?- e(N, T).\"}";
  static final HttpLimits ROOMY = new HttpLimits(1, 100, 1 << 20, 2, Duration.ofMinutes(1));
  static final Verdict COMPLETE =
      new Verdict(
          List.of(),
          Map.of("acme", 7L),
          new Verdict.Stats(1, 2, 3, 4, 5, 6, 10, 7, 8, 0, 9),
          Map.of("acme", new Verdict.Work(5, 6)));

  private static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final TwoCopies tokens;
  final Issuer issuer = new Issuer();
  final FakeCopy copy = new FakeCopy(TwoCopies.ACME);
  final DisclosureLog disclosures;
  final ApiServer server;
  final Services services;
  final MemoryBudget memory;
  final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  final AtomicLong skewMillis = new AtomicLong();
  volatile boolean isBusy;
  volatile boolean isOnProvisionalAdmission;

  /** Runs on the event loop. */
  volatile Runnable onAdmit = () -> {};

  volatile Consumer<Queries.Client> onStart = _ -> {};

  private final BlockingQueue<Asked> asked = new LinkedBlockingQueue<>();
  private final int port;

  record Asked(Question question, Queries.Client listener, AtomicBoolean cancelled) {}

  record Reply(HttpResponse<String> response) {
    int status() {
      return response.statusCode();
    }

    JsonNode json() {
      return parse(response.body());
    }

    String header(String name) {
      return response.headers().firstValue(name).orElse("");
    }
  }

  TestApi(Path folder, HttpLimits limits) throws Exception {
    this(folder, limits, 1 << 30);
  }

  TestApi(Path folder, HttpLimits limits, long memoryBytes) throws Exception {
    this(folder, limits, new MemoryBudget(memoryBytes));
  }

  TestApi(Path folder, HttpLimits limits, MemoryBudget memory) throws Exception {
    this.memory = memory;
    tokens = new TwoCopies(folder);
    InstantSource clock = () -> Instant.now().plusMillis(skewMillis.get());
    disclosures =
        new DisclosureLog(
            folder.resolve("disclosures"), folder.resolve("run"), 1 << 20, clock, metrics);
    URI keys = Files.writeString(folder.resolve("keys"), issuer.publicKeys()).toUri();
    List<Copy> copies = List.of(copy, new FakeCopy(TwoCopies.SMELT));
    services =
        new Services(
            TwoCopies.DIRECTORY.nodes().getFirst(),
            () -> TwoCopies.DIRECTORY,
            copies::get,
            this::admit,
            memory,
            new Services.Access(
                tokens.at(0), Map.of("acme", Issuer.trusting(keys)), disclosures, clock),
            new JsonMapper().readTree("{\"queries\": []}"),
            new Services.Host(
                Releases.UNKNOWN,
                () ->
                    new MachineState(
                        1,
                        1,
                        0,
                        Instant.MAX,
                        null,
                        4,
                        MachineState.Membership.CURRENT,
                        _ -> LinkState.UP),
                () -> ""),
            () -> {
              throw new IllegalStateException("this node has no key");
            },
            metrics);
    server = new ApiServer(services, limits);
    port = listen();
  }

  /** The next query that reached the engine. */
  Asked asked() throws InterruptedException {
    return requireNonNull(asked.poll(1, TimeUnit.MINUTES));
  }

  /** A request such as "GET /status", to acme unless the path has two slashes in front. */
  Reply call(String request, String token, String body) throws Exception {
    return new Reply(
        CLIENT.send(build(request, token, body), HttpResponse.BodyHandlers.ofString()));
  }

  /** An owner's request, with one header such as "If-Match: *". */
  Reply withHeader(String request, String header, byte[] body) throws Exception {
    String[] pair = header.split(": ", 2);
    HttpRequest plain = build(request, tokens.owner, "");
    return new Reply(
        CLIENT.send(
            HttpRequest.newBuilder(plain, (_, _) -> true)
                .header(pair[0], pair[1])
                .method(plain.method(), HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.ofString()));
  }

  PeerClient client(String token) {
    return new PeerClient(CLIENT, List.of(URI.create("http://127.0.0.1:" + port)), "acme", token)
        .askingOnce();
  }

  /** A client that may write: its token says that it was made at this address. */
  PeerClient loader() {
    String secret =
        Tokens.PREFIX + "loader" + Tokens.markOf(URI.create("http://127.0.0.1:" + port));
    String hash = HexFormat.of().formatHex(Tokens.hash(secret));
    var _ =
        tokens
            .at(0)
            .add(TwoCopies.ACME, new Token(hash, "feed", Role.LOADER, Token.NEVER, false))
            .join();
    return client(secret);
  }

  Reply asOwner(String request, String body) throws Exception {
    return call(request, tokens.owner, body);
  }

  CompletableFuture<Iterator<JsonNode>> query(String body) {
    return CLIENT
        .sendAsync(build("POST /query", tokens.auditor, body), HttpResponse.BodyHandlers.ofLines())
        .thenApply(response -> response.body().map(TestApi::parse).iterator());
  }

  CompletableFuture<Reply> queryForCsv(String body) {
    HttpRequest request =
        HttpRequest.newBuilder(build("POST /query", tokens.auditor, body), (_, _) -> true)
            .header("Accept", "text/csv")
            .build();
    return CLIENT.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(Reply::new);
  }

  /** A connection with a small buffer, on which these bytes have been sent. */
  Socket connect(String bytes) throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(16 << 10);
    socket.setSoTimeout(60_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.getOutputStream().write(bytes.getBytes(UTF_8));
    return socket;
  }

  /** The head of an owner's POST to acme, with the connection to be closed after it. */
  String head(String path, String lastHeader) {
    return "POST /v1/peers/acme%s HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
        .formatted(path, tokens.owner, lastHeader);
  }

  Socket connectAndQuery() throws IOException {
    return connect(head("/query", "Content-Length: " + QUERY.length()) + QUERY);
  }

  @Override
  public void close() throws IOException {
    server.close();
    disclosures.close();
    tokens.close();
  }

  static JsonNode parse(String json) {
    try {
      return JSON.readTree(json);
    } catch (JsonProcessingException e) {
      throw new AssertionError("not JSON: " + json, e);
    }
  }

  private HttpRequest build(String request, String token, String body) {
    String[] words = request.split(" ", 2);
    String path = words[1].startsWith("//") ? words[1].substring(1) : "/v1/peers/acme" + words[1];
    var builder = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
    if (!token.isEmpty()) {
      builder.header("Authorization", "Bearer " + token);
    }
    return builder
        .method(words[0], HttpRequest.BodyPublishers.ofString(body))
        .timeout(Duration.ofMinutes(1))
        .build();
  }

  private CompletionStage<Queries.Admission> admit(Question question) {
    onAdmit.run();
    var cancelled = new AtomicBoolean();
    return CompletableFuture.completedFuture(
        isBusy
            ? new Queries.Busy(Duration.ofMillis(1500))
            : new Queries.Admitted() {
              @Override
              public long queryId() {
                return 0xABC;
              }

              @Override
              public void start(Queries.Client listener) {
                if (!isOnProvisionalAdmission) {
                  listener.confirmed();
                }
                onStart.accept(listener);
                asked.add(new Asked(question, listener, cancelled));
              }

              @Override
              public void cancel() {
                cancelled.set(true);
              }
            });
  }

  private int listen() throws IOException {
    for (int tries = 1; ; tries++) {
      int candidate = new Random().nextInt(20_000, 32_000);
      try {
        server.listen("127.0.0.1", candidate, null);
        return candidate;
      } catch (IOException taken) {
        if (tries == 20) {
          throw taken;
        }
      }
    }
  }
}
