package org.peerlog.bench.peerlog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Deployment;
import org.peerlog.bench.drive.Parallel;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.drive.Target;
import org.peerlog.client.Cluster;
import org.peerlog.keelworks.Keelworks;

/** A cluster folder, made and run by a Peerlog launcher of any version. */
public final class PeerlogDeployment implements Deployment {
  private static final int PEERS_LOADING_AT_ONCE = 24;

  private final Path launcher;
  private final Path folder;
  private final Setup setup;
  private final Keelworks world;

  public PeerlogDeployment(Path launcher, Path folder, Setup setup, Keelworks world) {
    this.launcher = launcher;
    this.folder = folder;
    this.setup = setup;
    this.world = world;
  }

  /** Where nodes on one machine listen for each other: each has a port for HTTP, and then this. */
  public static List<Integer> linkPorts(Setup setup) {
    return IntStream.range(0, setup.nodes()).mapToObj(n -> setup.port() + 2 * n + 1).toList();
  }

  @Override
  public void init() throws IOException {
    Path peers = Files.write(Files.createTempFile("peers", ".txt"), world.peers());
    try {
      var command = cluster("init");
      command.addAll(List.of("--peers", peers.toString(), "--base-port", "" + setup.port()));
      command.addAll(
          setup.hosts().isEmpty()
              ? List.of("--nodes", "" + setup.nodes())
              : List.of("--hosts", String.join(",", setup.hosts())));
      if (setup.twins() != null) {
        command.addAll(List.of("--twins", setup.twins()));
      }
      Shell.run(command);
    } finally {
      Files.delete(peers);
    }
  }

  @Override
  public void start() throws IOException {
    Shell.run(setup.pinned(cluster("up")));
  }

  @Override
  public long load(@Nullable String node) throws IOException {
    try (Cluster cluster = Cluster.read(folder);
        var connections = new Connections(PeerlogTarget.tls(cluster, folder))) {
      Cluster.Node only = node == null ? null : cluster.node(node);
      List<String> names = world.peers();
      return Parallel.sum(
          IntStream.range(0, names.size())
              .filter(peer -> only == null || cluster.peer(names.get(peer)).primary().equals(only))
              .boxed()
              .toList(),
          PEERS_LOADING_AT_ONCE,
          peer ->
              new Versions(connections).loaded(cluster.peer(names.get(peer))).syncs() >= 0
                  ? 0
                  : Loader.load(world, peer, cluster.owner(names.get(peer))));
    }
  }

  @Override
  public Target connect() throws IOException {
    return new PeerlogTarget(world, folder);
  }

  @Override
  public Map<String, List<Long>> processes() {
    var processes = new TreeMap<String, List<Long>>();
    for (int node = 0; node < setup.nodes(); node++) {
      try {
        String pid = Files.readString(folder.resolve("nodes/n" + node + "/pid"));
        processes.put("n" + node, List.of(Long.parseLong(pid.strip())));
      } catch (IOException | NumberFormatException _) {
        // It runs elsewhere, or not at this moment.
      }
    }
    return processes;
  }

  @Override
  public void stop() throws IOException {
    Shell.run(cluster("down"));
  }

  /**
   * Restarts one node, since a JVM sizes its threads and its collector when it starts.
   *
   * @param cpus the cores to hold it to, or null for the driver's
   */
  public void restart(String node, @Nullable String cpus) throws IOException {
    for (long pid : processes().getOrDefault(node, List.of())) {
      ProcessHandle.of(pid).ifPresent(Shell::terminate);
    }
    Shell.run(Shell.pinned(cpus, cluster("up")));
  }

  private List<String> cluster(String verb) {
    return new ArrayList<>(List.of(launcher.toString(), "cluster", verb, folder.toString()));
  }
}
