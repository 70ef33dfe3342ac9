package org.peerlog.cli.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.input.Target;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.cli.output.Table;
import org.peerlog.client.Cluster;
import org.peerlog.peer.membership.ClusterInit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Set up, start and stop a whole consortium from one folder.",
    synopsisSubcommandLabel = "COMMAND")
public final class ClusterCommand {
  private static final String FOLDER = "The cluster's folder.";

  @Command(description = "Make keys, tokens and a folder for each node.", sortOptions = false)
  void init(
      @Parameters(paramLabel = "DIR", description = "A new folder.") Path folder,
      @Option(
              names = "--peers",
              paramLabel = "FILE",
              required = true,
              description = "One peer's name a line.")
          Path peerFile,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              description =
                  "How many nodes, all on this machine. Default: one for each peer, at least 2.")
          @Nullable Integer nodes,
      @Option(
              names = "--hosts",
              paramLabel = "HOST",
              split = ",",
              description = "One node for each entry. A host may repeat.")
          @Nullable List<String> hosts,
      @Option(
              names = "--base-port",
              paramLabel = "PORT",
              defaultValue = "7400",
              description = "Each host's ports count up from here. Default: ${DEFAULT-VALUE}.")
          int basePort,
      // With 3, writes go on while a replica is down. It is off because it costs a third disk, and
      // a restarted primary waits for both replicas. Use it if writes must not wait for another
      // company's machine. See journal/second-replica.md.
      @Option(
              names = "--copies",
              paramLabel = "N",
              defaultValue = "2",
              description =
                  "Copies of each peer. With 3, writes go on while a replica is down. Default: 2.")
          int copies,
      @Option(
              names = "--twins",
              paramLabel = "A:B",
              split = "[,:]",
              splitSynopsisLabel = ",",
              description =
                  "Nodes, by number, that hold each other's replicas. Default: the next node does.")
          @Nullable List<Integer> twins) {
    if (nodes != null && hosts != null) {
      throw Failure.badInput("give --nodes or --hosts, not both");
    }
    if (nodes != null && nodes < 2) {
      throw Failure.badInput(
          "--nodes must be at least 2, since a peer's copies are on different nodes");
    }
    List<String> peers = ClusterInit.readPeers(peerFile);
    if (hosts == null) {
      hosts =
          ClusterInit.loopback(
              nodes == null ? Math.max(Math.clamp(copies, 2, 3), peers.size()) : nodes);
    }
    new ClusterInit(folder, peers, hosts, basePort, copies, twins == null ? List.of() : twins)
        .run();
    Screen.say(
        "Made %s: %s on %d nodes. Start it with `peerlog cluster up %s`."
            .formatted(folder, Screen.count(peers.size(), "peer"), hosts.size(), folder));
    Screen.say(
        "This layout is for trials. Its folder holds every key and token, and its nodes are shared:"
            + " whoever runs one can read every peer on it, and write to those whose primary it"
            + " is. For real members, see docs/membership.md.");
  }

  @Command(
      description =
          "Start this machine's nodes that aren't running, and wait until every copy is serving.")
  void up(
      @Parameters(paramLabel = "DIR", description = FOLDER) Path folder,
      @Option(
              names = "--wait",
              paramLabel = "TIME",
              defaultValue = "10m",
              description = "How long to wait. Default: ${DEFAULT-VALUE}.")
          Duration patience)
      throws IOException, InterruptedException {
    try (Cluster cluster = Target.readCluster(folder)) {
      var supervisor = new Supervisor(cluster);
      noteRemote(supervisor, "Waiting for nodes on other machines, which must be started there: ");
      int started = supervisor.up(Supervisor.Lifetime.DETACHED, patience);
      Screen.say(
          "Started %s. %s copies of %s are serving."
              .formatted(
                  Screen.count(started, "node"),
                  cluster.peers().stream().anyMatch(peer -> peer.copies().size() > 2)
                      ? "All"
                      : "Both",
                  Screen.count(cluster.peers().size(), "peer")));
    }
  }

  @Command(
      description = "Show each node and each copy. Exits with 1 unless all are serving and paired.")
  int status(@Parameters(paramLabel = "DIR", description = FOLDER) Path folder) {
    try (Cluster cluster = Target.readCluster(folder)) {
      List<ClusterStatus.Copy> copies = ClusterStatus.take(cluster);
      Table.print(
          Screen.OUT,
          List.of("Node", "Address", "Process", "Serving"),
          cluster.nodes().stream().map(node -> nodeRow(node, copies)).toList());
      Screen.say("");
      Table.print(
          Screen.OUT,
          List.of("Peer", "Primary", "Replica", "Version"),
          cluster.peers().stream().map(peer -> peerRow(peer, copies)).toList());
      return copies.stream().allMatch(copy -> copy.isServing() && copy.isPaired())
          ? Exit.OK
          : Exit.FAILED;
    }
  }

  @Command(description = "Stop this machine's nodes. Their data stays.")
  void down(@Parameters(paramLabel = "DIR", description = FOLDER) Path folder)
      throws InterruptedException {
    try (Cluster cluster = Target.readCluster(folder)) {
      var supervisor = new Supervisor(cluster);
      Screen.say("Stopped " + Screen.count(supervisor.down(), "node") + ".");
      noteRemote(supervisor, "Nodes on other machines must be stopped there: ");
    }
  }

  private static void noteRemote(Supervisor supervisor, String heading) {
    if (!supervisor.remoteNodes().isEmpty()) {
      Screen.note(
          supervisor.remoteNodes().stream()
              .map(Cluster.Node::name)
              .collect(joining(", ", heading, ".")));
    }
  }

  private static List<Object> nodeRow(Cluster.Node node, List<ClusterStatus.Copy> copies) {
    List<ClusterStatus.Copy> here =
        copies.stream().filter(copy -> copy.node().equals(node)).toList();
    return List.of(
        node.name(),
        node.url(),
        NodeProcess.running(node.folder()).map(process -> "" + process.pid()).orElse("-"),
        here.stream().filter(ClusterStatus.Copy::isServing).count() + " of " + here.size());
  }

  private static List<Object> peerRow(Cluster.Peer peer, List<ClusterStatus.Copy> copies) {
    List<ClusterStatus.Copy> own =
        copies.stream()
            .filter(copy -> copy.peer().equals(peer))
            .sorted(Comparator.comparingInt(copy -> peer.copies().indexOf(copy.node())))
            .toList();
    long version = own.stream().mapToLong(ClusterStatus.Copy::version).max().orElseThrow();
    return List.of(
        peer.name(),
        peer.primary().name() + " " + own.getFirst().describe(),
        own.stream()
            .skip(1)
            .map(copy -> copy.node().name() + " " + copy.describe())
            .collect(joining("; ")),
        version == ClusterStatus.NO_VERSION ? "-" : Long.valueOf(version));
  }
}
