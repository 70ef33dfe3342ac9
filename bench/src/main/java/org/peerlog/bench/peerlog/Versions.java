package org.peerlog.bench.peerlog;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.peerlog.bench.report.Json;
import org.peerlog.client.Cluster;

/**
 * Asks a peer for its versions. The Java client is not used, since it sends a read-only form of its
 * token, which the older nodes that the benchmark must also measure do not know.
 */
record Versions(Connections connections) {
  private static final Duration TIMEOUT = Duration.ofSeconds(35);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  long latest(Cluster.Peer peer) throws IOException {
    return latest(peer, peer.primary());
  }

  /** Either copy can tell. */
  Loads loaded(Cluster.Peer peer) throws IOException {
    try {
      return loaded(peer, peer.primary());
    } catch (IOException _) {
      return loaded(peer, peer.replica());
    }
  }

  private long latest(Cluster.Peer peer, Cluster.Node node) throws IOException {
    List<JsonNode> status = send(peer, node, HttpMethod.GET, "/status", new byte[0]);
    return status.getFirst().path("version").asLong();
  }

  private Loads loaded(Cluster.Peer peer, Cluster.Node node) throws IOException {
    if (latest(peer, node) == 0) {
      return new Loads(List.of());
    }
    byte[] query = Json.MAPPER.writeValueAsBytes(Map.of("query", "?- loaded(Version)."));
    List<JsonNode> lines = send(peer, node, HttpMethod.POST, "/query", query);
    if (!lines.getLast().path("status").asText().equals("complete")) {
      throw new IOException(peer.name() + " could not say if it is loaded: " + lines.getLast());
    }
    return new Loads(
        lines.stream()
            .flatMap(line -> line.path("rows").valueStream())
            .map(row -> row.path(0).asLong())
            .sorted()
            .toList());
  }

  private List<JsonNode> send(
      Cluster.Peer peer, Cluster.Node node, HttpMethod method, String path, byte[] json)
      throws IOException {
    var request =
        new Connections.Request(
            method, node.url(), "/v1/peers/" + peer.name() + path, peer.ownerToken(), json);
    long giveUpAt = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      var body = new ByteArrayOutputStream();
      int status =
          connections.send(request, TIMEOUT, bytes -> bytes.readBytes(body, bytes.readableBytes()));
      if (status == 200) {
        return Json.MAPPER
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(body.toByteArray())
            .readAll();
      }
      // A node may still be busy with the last run, or be starting.
      if ((status != 429 && status != 503) || System.nanoTime() - giveUpAt > 0) {
        throw new IOException("%s answered %s with HTTP %s".formatted(peer.name(), path, status));
      }
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
    }
  }
}
