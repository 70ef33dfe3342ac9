package org.peerlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.cli.output.CapturedScreen;
import org.peerlog.client.Cluster;
import org.peerlog.client.PeerClient;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.membership.ClusterInit;
import org.peerlog.peer.mesh.TestMesh;
import org.peerlog.server.node.Node;

/** Two whole nodes in this process, and the command line to talk to them. */
public final class InProcessCluster implements AutoCloseable {
  private final Path folder;
  private final Cluster cluster;
  private final List<Node> nodes = new ArrayList<>();

  /** What a command printed, and its exit code. */
  public record Result(int code, String out, String err) {
    @CanIgnoreReturnValue
    public Result expect(int wanted) {
      assertThat(code).as("the exit code, after:\n%s%s", out, err).isEqualTo(wanted);
      return this;
    }
  }

  /** Returns when every copy is serving. */
  public InProcessCluster(Path folder, List<String> peers) throws Exception {
    this(folder, peers, "");
  }

  public InProcessCluster(Path folder, List<String> peers, String settings) throws Exception {
    this.folder = folder;
    new ClusterInit(folder, peers, ClusterInit.loopback(2), TestMesh.freePorts(8)).run();
    this.cluster = Cluster.read(folder).askingOnce();
    for (Cluster.Node node : cluster.nodes()) {
      Files.writeString(
          node.folder().resolve(NodeFolder.CONFIGURATION),
          "query.threads = 1\nhttp.threads = 1\nlinks.patience = 20s\n" + settings);
      nodes.add(Node.start(node.folder(), null));
    }
    for (String peer : peers) {
      for (PeerClient copy : owner(peer).eachCopy()) {
        eventually(() -> isPaired(copy));
      }
    }
  }

  public PeerClient owner(String peer) {
    return cluster.owner(peer);
  }

  /** Runs {@code peerlog} with these words, as the peer's owner unless they give a token. */
  public Result run(String peer, Object... words) {
    return runAlone(
        Stream.concat(Stream.of(words), Stream.of("--cluster", folder, "--at", peer)).toArray());
  }

  /** Runs a command that talks to no peer. */
  public static Result runAlone(Object... words) {
    String[] arguments = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    try (var screen = new CapturedScreen()) {
      int code = Main.commandLine(arguments[0]).execute(arguments);
      return new Result(code, screen.out(), screen.err());
    }
  }

  public void stop(int node) {
    nodes.get(node).close();
  }

  private static boolean isPaired(PeerClient copy) {
    try {
      PeerClient.Status status = copy.status();
      return status.isServing() && status.paired();
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public void close() {
    cluster.close();
    nodes.forEach(Node::close);
  }
}
