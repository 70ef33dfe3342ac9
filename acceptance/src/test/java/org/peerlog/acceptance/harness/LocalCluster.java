package org.peerlog.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;

/**
 * A consortium of real processes on loopback. Peer <i>i</i> has its primary on node <i>i</i> mod N
 * and its replica on the next. Closing it kills them all.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path folder;
  private final Cluster description;
  private final List<LocalNode> nodes;

  private LocalCluster(Path folder) throws IOException {
    this.folder = folder;
    this.description = Cluster.read(folder).askingOnce();
    this.nodes = description.nodes().stream().map(node -> new LocalNode(node.folder())).toList();
  }

  /** Returns once every copy is serving. */
  public static LocalCluster start(Path scratch, List<String> peers, int nodes)
      throws IOException, InterruptedException {
    LocalCluster cluster = init(scratch, peers, nodes);
    try {
      cluster.up();
      return cluster;
    } catch (Throwable e) {
      cluster.close();
      throw e;
    }
  }

  /** Makes the folders and starts nothing, so that a test can first change their configuration. */
  public static LocalCluster init(Path scratch, List<String> peers, int nodes)
      throws IOException, InterruptedException {
    return init(scratch, peers, Collections.nCopies(nodes, "127.0.0.1"));
  }

  /** One node for each host, all of which must be on loopback. */
  public static LocalCluster init(Path scratch, List<String> peers, List<String> hosts)
      throws IOException, InterruptedException {
    Path folder = scratch.resolve("cluster");
    Path names = Files.write(scratch.resolve("peers.txt"), peers);
    Launcher.run(
            "cluster",
            "init",
            folder,
            "--peers",
            names,
            "--hosts",
            String.join(",", hosts),
            "--base-port",
            Ports.free(4 * hosts.size()))
        .expect(0);
    return new LocalCluster(folder);
  }

  /** The names p0, p1, and so on. */
  public static List<String> peers(int count) {
    return IntStream.range(0, count).mapToObj(i -> "p" + i).toList();
  }

  public Path folder() {
    return folder;
  }

  public Cluster description() {
    return description;
  }

  public PeerClient owner(String peer) {
    return description.owner(peer);
  }

  public PeerClient auditor(String peer) {
    return description.auditor(peer);
  }

  public List<LocalNode> nodes() {
    return nodes;
  }

  public LocalNode node(int index) {
    return nodes.get(index);
  }

  public LocalNode primaryOf(String peer) {
    return processOf(description.peer(peer).primary());
  }

  public LocalNode replicaOf(String peer) {
    return processOf(description.peer(peer).replica());
  }

  /** Starts the nodes that aren't running, and waits until every copy is serving. */
  public void up() throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      if (!node.isRunning()) {
        node.start();
      }
    }
    awaitServing();
  }

  public void awaitServing() throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(PATIENCE);
    for (Cluster.Peer peer : description.peers()) {
      for (Cluster.Node node : peer.copies()) {
        while (!isServing(peer, node)) {
          for (LocalNode each : nodes) {
            if (each.hasCrashed()) {
              throw new AssertionError(each.folder() + " has stopped:\n" + each.log());
            }
          }
          assertThat(Instant.now())
              .as("%s serves on %s, whose log is%n%s", peer, node.name(), processOf(node).log())
              .isBefore(limit);
          Thread.sleep(50);
        }
      }
    }
  }

  @Override
  public void close() {
    nodes.forEach(LocalNode::kill);
    description.close();
  }

  private boolean isServing(Cluster.Peer peer, Cluster.Node node) {
    try {
      return description.client(peer.name(), peer.ownerToken(), List.of(node)).status().isServing();
    } catch (IOException _) {
      return false;
    }
  }

  private LocalNode processOf(Cluster.Node node) {
    return nodes.get(description.nodes().indexOf(node));
  }
}
