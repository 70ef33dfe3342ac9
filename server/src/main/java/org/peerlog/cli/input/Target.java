package org.peerlog.cli.input;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Cluster;
import org.peerlog.client.Http;
import org.peerlog.client.PeerClient;
import picocli.CommandLine.Option;

/** The options that say which peer to talk to. Each falls back on an environment variable. */
public final class Target {
  private static final String PEER_PREFIX = "/v1/peers/";

  @Option(
      names = "--at",
      paramLabel = "PEER",
      order = 100,
      description = "The peer to talk to. Or set PEERLOG_PEER.")
  @Nullable String peer;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      order = 101,
      description = "Take addresses and tokens from this cluster's folder. Or set PEERLOG_CLUSTER.")
  @Nullable Path folder;

  @Option(
      names = "--auditor",
      order = 102,
      description = "Ask as an auditor, who sees only exported relations.")
  boolean asAuditor;

  @Option(
      names = "--url",
      paramLabel = "URL",
      order = 103,
      description = {
        "A node's address, such as https://host:7400 or https://host:7400/v1/peers/acme. Add the"
            + " other copy's after a comma, to fall back on. Or set PEERLOG_URL."
      })
  @Nullable String urls;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      order = 104,
      description = "Your token. Better, set PEERLOG_TOKEN, which other users can't see.")
  @Nullable String token;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      order = 105,
      description = "The consortium's ca.pem. Or set PEERLOG_CA.")
  @Nullable Path authority;

  /** Whether the user has named a peer at all. */
  public boolean isGiven() {
    return Stream.of(setting(peer, "PEERLOG_PEER"), setting(urls, "PEERLOG_URL"))
            .anyMatch(Optional::isPresent)
        || folder != null;
  }

  public PeerClient connect() throws IOException {
    return connectWith(UnaryOperator.identity());
  }

  /** With another form of the user's token. */
  public PeerClient connectWith(UnaryOperator<String> form) throws IOException {
    return connect(setting(peer, "PEERLOG_PEER"), form);
  }

  /** For a command that knows which peer it needs, unless {@code --at} says otherwise. */
  public PeerClient connectTo(String usualPeer) throws IOException {
    return connect(Optional.of(peer == null ? usualPeer : peer), UnaryOperator.identity());
  }

  private PeerClient connect(Optional<String> name, UnaryOperator<String> form) throws IOException {
    if (folder != null && urls != null) {
      throw Failure.badInput("give --cluster or --url, not both");
    }
    try {
      Optional<String> remote = folder == null ? setting(urls, "PEERLOG_URL") : Optional.empty();
      PeerClient client =
          remote.isPresent() ? byUrl(remote.get(), name, form) : byCluster(name, form);
      return asAuditor ? client.asAuditor() : client;
    } catch (IllegalArgumentException e) {
      throw Failure.badInput(String.valueOf(e.getMessage()));
    }
  }

  /** The consortium's {@code ca.pem}, for a command that talks to no peer. */
  public Path authorityFile() {
    return givenAuthorityFile()
        .orElseThrow(() -> Failure.badInput("give the consortium's ca.pem, with --ca FILE"));
  }

  public Optional<Path> givenAuthorityFile() {
    return setting(
            authority == null && folder != null ? folder.resolve("ca.pem") : authority,
            "PEERLOG_CA")
        .map(Path::of)
        .or(() -> setting(null, "PEERLOG_CLUSTER").map(cluster -> Path.of(cluster, "ca.pem")));
  }

  /** Reads a cluster's folder; one that is missing or damaged is the caller's mistake. */
  public static Cluster readCluster(Path folder) {
    try {
      return Cluster.read(folder);
    } catch (IOException e) {
      throw Failure.badInput(String.valueOf(Failure.of(e).getMessage()));
    }
  }

  private PeerClient byCluster(Optional<String> name, UnaryOperator<String> form) {
    String where =
        setting(folder, "PEERLOG_CLUSTER")
            .orElseThrow(
                () -> Failure.badInput("say where the peer is, with --cluster DIR or --url URL"));
    Cluster cluster = readCluster(Path.of(where));
    atExit(cluster::close);
    Cluster.Peer found = cluster.peer(name.orElseThrow(Target::noPeer));
    String own = asAuditor ? found.auditorToken() : found.ownerToken();
    return cluster.client(found.name(), form.apply(token == null ? own : token), found.copies());
  }

  private PeerClient byUrl(String addresses, Optional<String> name, UnaryOperator<String> form)
      throws IOException {
    List<URI> nodes =
        Stream.of(addresses.split(",", -1)).map(String::strip).map(URI::create).toList();
    Optional<String> named =
        Optional.ofNullable(nodes.getFirst().getPath())
            .filter(path -> path.startsWith(PEER_PREFIX))
            .map(path -> path.substring(PEER_PREFIX.length()).replace("/", ""));
    Optional<String> ca = setting(authority, "PEERLOG_CA");
    HttpClient http =
        ca.isPresent()
            ? Http.trusting(Path.of(ca.get()))
            : addresses.contains("https:") ? Http.standard() : Http.plain();
    atExit(http::shutdownNow);
    return new PeerClient(
        http,
        nodes,
        (peer == null ? named.or(() -> name) : name).orElseThrow(Target::noPeer),
        setting(token, "PEERLOG_TOKEN")
            .map(form)
            .orElseThrow(() -> Failure.badInput("give your token, with --token or PEERLOG_TOKEN")));
  }

  /** An exiting JVM waits 300 ms for threads in native code, as an open HTTP client's is. */
  private static void atExit(Runnable closeClient) {
    Runtime.getRuntime().addShutdownHook(new Thread(closeClient));
  }

  private static Failure noPeer() {
    return Failure.badInput("say which peer to talk to, with --at PEER");
  }

  private static Optional<String> setting(@Nullable Object option, String variable) {
    return Optional.ofNullable(option == null ? System.getenv(variable) : option.toString())
        .filter(value -> !value.isEmpty());
  }
}
