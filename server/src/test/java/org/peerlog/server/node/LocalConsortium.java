package org.peerlog.server.node;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.client.Cluster;
import org.peerlog.client.Http;
import org.peerlog.client.PeerClient;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.mesh.TestMesh;

/** Some peers on two whole nodes in this process, serving. */
final class LocalConsortium implements AutoCloseable {
  final Cluster cluster;
  private final List<Node> nodes = new ArrayList<>();
  private final HttpClient http = Http.plain();

  LocalConsortium(Path folder, String... peers) throws Exception {
    new ClusterInit(folder, List.of(peers), ClusterInit.loopback(2), TestMesh.freePorts(4)).run();
    cluster = Cluster.read(folder).askingOnce();
    for (Cluster.Node node : cluster.nodes()) {
      Files.writeString(
          node.folder().resolve("node.conf"),
          "query.threads = 1\nhttp.threads = 1\nlinks.patience = 20s");
      nodes.add(Node.start(node.folder(), node.folder().resolve("data")));
    }
    for (String peer : peers) {
      for (PeerClient copy : cluster.owner(peer).eachCopy()) {
        while (!copy.status().isServing() || !copy.status().paired()) {
          Thread.sleep(20);
        }
      }
    }
  }

  /**
   * Sends a request such as "GET /status" to the peer's primary. Returns the status and the body.
   */
  String send(String peer, String token, String request, String body)
      throws IOException, InterruptedException {
    String[] words = request.split(" ", 2);
    URI url = cluster.peer(peer).primary().url().resolve("/v1/peers/" + peer + words[1]);
    HttpResponse<String> reply =
        http.send(
            HttpRequest.newBuilder(url)
                .method(words[0], HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", "Bearer " + token)
                .header("Accept", "application/json")
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return reply.statusCode() + " " + reply.body();
  }

  @Override
  public void close() {
    http.shutdownNow();
    cluster.close();
    nodes.forEach(Node::close);
  }
}
