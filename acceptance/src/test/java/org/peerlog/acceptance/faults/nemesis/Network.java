package org.peerlog.acceptance.faults.nemesis;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.acceptance.harness.LocalNode;

/**
 * Relays between every two nodes, which can fall silent in either direction. It needs no privilege
 * and touches no other traffic.
 *
 * <p>The directory lists each node at {@code localhost}, and each node has its own hosts file, in
 * which that name is a loopback address of its own. So the address that is dialled tells who dials.
 * A cut holds bytes and closes back, as a network that drops packets does to TCP; on healing they
 * arrive, late.
 */
public final class Network implements AutoCloseable {
  public static final String HOST = "localhost";

  private record Direction(int from, int to) {}

  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Map<Socket, Direction> connections = new ConcurrentHashMap<>();
  private final Set<Direction> cuts = new HashSet<>();

  /** For a cluster that is listed at {@link #HOST} and has not started. */
  public void relay(LocalCluster cluster, String javaOptions) throws IOException {
    int nodes = cluster.nodes().size();
    for (int to = 0; to < nodes; to++) {
      int listedPort = cluster.description().nodes().get(to).url().getPort() + 1;
      int realPort = listedPort + 2 * nodes;
      LocalNode node = cluster.node(to);
      Path hosts = Files.writeString(node.folder().resolve("hosts"), alias(to) + " " + HOST + "\n");
      node.useJavaOptions(javaOptions + " -Djdk.net.hosts.file=" + hosts);
      Files.writeString(
          node.folder().resolve("node.conf"),
          "\nlisten = \"127.0.0.1\"\nlinks.port = " + realPort + "\n",
          StandardOpenOption.APPEND);
      for (int from = 0; from < nodes; from++) {
        var listener = new ServerSocket(listedPort, 50, InetAddress.ofLiteral(alias(from)));
        listeners.add(listener);
        var direction = new Direction(from, to);
        Thread.startVirtualThread(() -> accept(listener, direction, realPort));
      }
    }
  }

  /** Nothing that one node sends reaches the other, whichever of them dialled. */
  synchronized void cut(int from, int to) {
    if (listeners.isEmpty()) {
      throw new IllegalStateException("the nodes are linked directly");
    }
    cuts.add(new Direction(from, to));
  }

  /** Closes the connections that one node has dialled to another, whatever is on its way. */
  void reset(BiPredicate<Integer, Integer> which) throws IOException {
    for (Map.Entry<Socket, Direction> each : connections.entrySet()) {
      if (which.test(each.getValue().from, each.getValue().to)) {
        each.getKey().close();
      }
    }
  }

  synchronized void heal() {
    cuts.clear();
    notifyAll();
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private static String alias(int node) {
    return "127.0.1." + (node + 1);
  }

  private void accept(ServerSocket listener, Direction direction, int realPort) {
    try {
      while (true) {
        Socket dialler = listener.accept();
        Thread.startVirtualThread(() -> join(dialler, direction, realPort));
      }
    } catch (IOException _) {
      // The network has been closed.
    }
  }

  private void join(Socket dialler, Direction direction, int realPort) {
    var back = new Direction(direction.to, direction.from);
    connections.put(dialler, direction);
    try (dialler;
        var target = new Socket()) {
      awaitOpen(direction);
      awaitOpen(back);
      target.connect(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), realPort));
      Thread replies = Thread.startVirtualThread(() -> pump(target, dialler, back));
      pump(dialler, target, direction);
      replies.join();
    } catch (IOException | InterruptedException _) {
      // The node is down, which the dialler learns from the close.
    } finally {
      connections.remove(dialler);
    }
  }

  private void pump(Socket from, Socket to, Direction direction) {
    var bytes = new byte[1 << 16];
    try (to) {
      to.setTcpNoDelay(true);
      for (int count = 0; count >= 0; ) {
        count = read(from, bytes);
        awaitOpen(direction);
        to.getOutputStream().write(bytes, 0, Math.max(0, count));
      }
    } catch (IOException | InterruptedException _) {
      // The other end has gone, and the other pump passes that on.
    }
  }

  private static int read(Socket from, byte[] bytes) {
    try {
      return from.getInputStream().read(bytes);
    } catch (IOException _) {
      return -1;
    }
  }

  private synchronized void awaitOpen(Direction direction) throws InterruptedException {
    while (cuts.contains(direction)) {
      wait();
    }
  }
}
