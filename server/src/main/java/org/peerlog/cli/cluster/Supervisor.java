package org.peerlog.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Cluster;

/** Starts and stops those of a cluster's nodes that belong on this machine. */
final class Supervisor {
  /** The option that makes a node stop when its parent does. */
  static final String UNTIL_INPUT_ENDS = "--until-input-ends";

  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration FIRST_NOTE = Duration.ofSeconds(30);
  private static final Duration GRACE = Duration.ofSeconds(30);
  private static final int MAX_LINES = 8;

  /** Whether nodes outlive the command that started them. */
  enum Lifetime {
    DETACHED,
    TIED
  }

  private record Started(Cluster.Node node, Process process, long logOffset) {}

  private final Cluster cluster;
  private final List<Cluster.Node> local;
  private final List<Started> started = new CopyOnWriteArrayList<>();

  Supervisor(Cluster cluster) {
    this.cluster = cluster;
    this.local = cluster.nodes().stream().filter(Supervisor::isLocal).toList();
  }

  /** Starts the nodes that aren't running, and returns their number once every copy is serving. */
  int up(Lifetime lifetime, Duration patience) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextNote = FIRST_NOTE;
    startAbsent(lifetime);
    var unconfirmed = new ArrayDeque<>(cluster.peers());
    while (!unconfirmed.isEmpty()) {
      Optional<ClusterStatus.Copy> late =
          ClusterStatus.firstNotServing(cluster, unconfirmed.getFirst());
      if (late.isEmpty()) {
        unconfirmed.removeFirst();
        continue;
      }
      for (Started each : started) {
        checkAlive(each);
      }
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      if (waited.compareTo(patience) > 0) {
        throw notServing(patience);
      }
      if (waited.compareTo(nextNote) > 0) {
        Screen.note("Still waiting for " + late.get());
        nextNote = waited.multipliedBy(2);
      }
      Thread.sleep(POLL);
      startAbsent(lifetime); // A node that was just killed may at first have seemed to run.
    }
    awaitClaims();
    return started.size();
  }

  /** Stops the nodes, by force if they won't, and returns how many were running. */
  int down() throws InterruptedException {
    List<ProcessHandle> running =
        Stream.concat(
                NodeProcess.allOf(local.stream().map(Cluster.Node::folder).toList()).stream(),
                started.stream()
                    .map(each -> each.process.toHandle())
                    .filter(ProcessHandle::isAlive))
            .distinct()
            .toList();
    running.forEach(ProcessHandle::destroy);
    if (!awaitEnd(running)) {
      running.forEach(ProcessHandle::destroyForcibly);
      Screen.note(
          "Some nodes did not stop when asked, and were killed. No saved fact is lost by that.");
      if (!awaitEnd(running)) {
        throw new Failure(Exit.FAILED, "not all of these processes could be stopped: " + running);
      }
    }
    return running.size();
  }

  List<Cluster.Node> remoteNodes() {
    return cluster.nodes().stream().filter(node -> !local.contains(node)).toList();
  }

  private void startAbsent(Lifetime lifetime) throws IOException, InterruptedException {
    var absent = new ArrayList<>(local);
    started.forEach(each -> absent.remove(each.node));
    absent.removeIf(node -> NodeProcess.running(node.folder()).isPresent());
    if (!absent.isEmpty()) {
      // One that is still starting has written no pid yet.
      List<ProcessHandle> nodes = NodeProcess.all();
      absent.removeIf(node -> nodes.stream().anyMatch(p -> NodeProcess.runs(p, node.folder())));
    }
    for (Cluster.Node node : absent) {
      started.add(start(node, lifetime));
    }
  }

  /** A node with no copy has not been asked, yet `down` must be able to find it. */
  private void awaitClaims() throws IOException, InterruptedException {
    for (Started each : started) {
      while (NodeProcess.running(each.node.folder()).isEmpty()) {
        checkAlive(each);
        Thread.sleep(POLL);
      }
    }
  }

  private Started start(Cluster.Node node, Lifetime lifetime) throws IOException {
    if (!Files.isDirectory(node.folder())) {
      throw Failure.badInput(node.folder() + " is missing; restore it, or correct cluster.json");
    }
    // In a session of its own, a node gets neither the terminal's Ctrl-C nor its hang-up.
    var command =
        new ArrayList<>(List.of(isOnPath("setsid") ? "setsid" : "nohup", launcher(), "node"));
    command.add(node.folder().toAbsolutePath().toString());
    if (lifetime == Lifetime.TIED) {
      command.add(UNTIL_INPUT_ENDS);
    }
    File log = logOf(node).toFile();
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log));
    builder.environment().put("PEERLOG_NO_BUILD", "1");
    builder
        .environment()
        .merge(
            "PEERLOG_JAVA_OPTS",
            MachineShare.ofThisMachine().javaOptions(local.size()),
            (users, share) -> share + " " + users);
    long logOffset = log.length();
    return new Started(node, builder.start(), logOffset);
  }

  private static String launcher() {
    String launcher = System.getProperty("peerlog.launcher");
    if (launcher == null) {
      throw Failure.badInput(
          "nodes are started through the `peerlog` script; run that, not the jar");
    }
    return launcher;
  }

  private void checkAlive(Started each) throws IOException {
    // A node that somebody else started in the same moment is as good as ours.
    if (each.process.isAlive() || NodeProcess.running(each.node.folder()).isPresent()) {
      return;
    }
    try (InputStream log = Files.newInputStream(logOf(each.node))) {
      log.skipNBytes(each.logOffset);
      List<String> lines = new String(log.readAllBytes(), UTF_8).lines().toList();
      throw new Failure(
          Exit.FAILED,
          "node %s stopped, with exit code %d. From %s:\n  %s"
              .formatted(
                  each.node.name(),
                  each.process.exitValue(),
                  logOf(each.node),
                  String.join(
                      "\n  ", lines.subList(Math.max(0, lines.size() - MAX_LINES), lines.size()))));
    }
  }

  private Failure notServing(Duration patience) {
    List<ClusterStatus.Copy> late =
        ClusterStatus.take(cluster).stream().filter(c -> !c.isServing()).toList();
    String advice =
        remoteNodes().isEmpty()
            ? "The nodes are still running. See node.log in their folders."
            : "Nodes on other machines must be started there.";
    return new Failure(
        Exit.FAILED,
        "after %d s, %d of the copies are not serving:\n  %s\n%s"
            .formatted(
                patience.toSeconds(),
                late.size(),
                late.stream().limit(MAX_LINES).map(Object::toString).collect(joining("\n  ")),
                advice));
  }

  private static boolean awaitEnd(List<ProcessHandle> processes) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!processes.stream().allMatch(NodeProcess::hasEnded)) {
      if (System.nanoTime() - startNanos > GRACE.toNanos()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  private static Path logOf(Cluster.Node node) {
    return node.folder().resolve("node.log");
  }

  private static boolean isLocal(Cluster.Node node) {
    try {
      for (InetAddress address : InetAddress.getAllByName(node.url().getHost())) {
        if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isOnPath(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }
}
