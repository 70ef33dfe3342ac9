package org.peerlog.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The nodes, peers and tokens in a {@code cluster.json}. Its clients share their connections. */
public final class Cluster implements AutoCloseable {
  /** One process: where it listens, and the folder that holds all it needs. */
  public record Node(String name, URI url, Path folder) {}

  /** One manufacturer: where its two or three copies are, the primary first, and its tokens. */
  public record Peer(String name, List<Node> copies, String ownerToken, String auditorToken) {
    public Node primary() {
      return copies.getFirst();
    }

    /** The first, if there are two. */
    public Node replica() {
      return copies.get(1);
    }

    @Override
    public String toString() {
      return name; // Never the tokens.
    }
  }

  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final HttpClient http;
  private final boolean asksAgain;

  /** Reads {@code cluster.json} in a folder that {@code peerlog cluster init} made. */
  public static Cluster read(Path folder) throws IOException {
    Path file = folder.resolve("cluster.json");
    if (!Files.isRegularFile(file)) {
      throw new IOException(
          "there is no " + file + "; name a folder that `peerlog cluster init` made");
    }
    try {
      return new Cluster(folder, Json.MAPPER.readTree(Files.readAllBytes(file)));
    } catch (JsonProcessingException e) {
      throw new IOException(
          "%s:%d: not valid JSON: %s"
              .formatted(file, e.getLocation().getLineNr(), e.getOriginalMessage()),
          e);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private Cluster(Path folder, JsonNode json) throws IOException {
    json.path("nodes")
        .forEachEntry(
            (name, node) ->
                nodes.put(
                    name,
                    new Node(
                        name, URI.create(text(node, "url")), folder.resolve(text(node, "dir")))));
    json.path("peers")
        .forEachEntry(
            (name, peer) ->
                peers.put(
                    name,
                    new Peer(
                        name,
                        Stream.of("primary", "replica", "second_replica")
                            .limit(peer.has("second_replica") ? 3 : 2)
                            .map(role -> node(text(peer, role)))
                            .toList(),
                        text(peer, "owner_token"),
                        text(peer, "auditor_token"))));
    boolean usesTls = nodes.values().stream().anyMatch(n -> "https".equals(n.url().getScheme()));
    http = usesTls ? Http.trusting(folder.resolve(text(json, "ca"))) : Http.plain();
    asksAgain = true;
  }

  private Cluster(Cluster whole) {
    nodes.putAll(whole.nodes);
    peers.putAll(whole.peers);
    http = whole.http;
    asksAgain = false;
  }

  /** The same nodes and connections, with clients that are {@link PeerClient#askingOnce}. */
  public Cluster askingOnce() {
    return new Cluster(this);
  }

  public List<Node> nodes() {
    return List.copyOf(nodes.values());
  }

  public List<Peer> peers() {
    return List.copyOf(peers.values());
  }

  public Node node(String name) {
    return find(nodes, "node", name);
  }

  public Peer peer(String name) {
    return find(peers, "peer", name);
  }

  /** May do everything at the peer. */
  public PeerClient owner(String peer) {
    return client(peer, peer(peer).ownerToken(), peer(peer).copies());
  }

  /** May query the peer, and sees only exported relations. */
  public PeerClient auditor(String peer) {
    return client(peer, peer(peer).auditorToken(), peer(peer).copies());
  }

  /** With any token, through just these nodes in this order. */
  public PeerClient client(String peer, String token, List<Node> through) {
    var client = new PeerClient(http, through.stream().map(Node::url).toList(), peer, token);
    return asksAgain ? client : client.askingOnce();
  }

  /** Drops the connections, and with them any call in progress. The nodes keep running. */
  @Override
  public void close() {
    http.shutdownNow();
  }

  private static <T> T find(Map<String, T> known, String kind, String name) {
    T found = known.get(name);
    if (found == null) {
      List<String> some = known.keySet().stream().limit(10).toList();
      throw new IllegalArgumentException(
          "the cluster has no %s named '%s'; it has %s%s"
              .formatted(kind, name, String.join(", ", some), known.size() > 10 ? ", ..." : ""));
    }
    return found;
  }

  private static String text(JsonNode object, String field) {
    if (!object.path(field).isTextual()) {
      throw new IllegalArgumentException("an entry lacks \"" + field + "\"");
    }
    return object.path(field).asText();
  }
}
