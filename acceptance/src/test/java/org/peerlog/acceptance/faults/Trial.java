package org.peerlog.acceptance.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.peerlog.acceptance.faults.check.Checker;
import org.peerlog.acceptance.faults.check.Coverage;
import org.peerlog.acceptance.faults.check.Findings;
import org.peerlog.acceptance.faults.check.Summary;
import org.peerlog.acceptance.faults.check.Timings;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.load.Load;
import org.peerlog.acceptance.faults.load.Pace;
import org.peerlog.acceptance.faults.load.StalledException;
import org.peerlog.acceptance.faults.model.Graph;
import org.peerlog.acceptance.faults.model.Loop;
import org.peerlog.acceptance.faults.model.Ring;
import org.peerlog.acceptance.faults.model.Web;
import org.peerlog.acceptance.faults.nemesis.Nemesis;
import org.peerlog.acceptance.faults.nemesis.Network;
import org.peerlog.acceptance.harness.Launcher;
import org.peerlog.acceptance.harness.LocalCluster;

/**
 * One run on this machine: starts a cluster and its clients, follows a script of faults, audits the
 * copies, and checks the history. The seed fixes the choices, but not how processes interleave.
 *
 * @param relayed whether links pass through a {@link Network}, without which there are no cuts
 * @param leastHold how long a fault lasts at the least
 * @param isWide whether it stands for a large consortium: see {@link #wide}
 * @param hasLongLoop whether the graph is a {@link Loop}
 */
record Trial(
    int nodes,
    Pace pace,
    Duration leastHold,
    boolean relayed,
    String javaOptions,
    long seed,
    boolean isWide,
    boolean hasLongLoop,
    int streamedWritesPerSecond) {
  private static final int PEERS = 32;
  private static final int STREAMED_WRITES_PER_SECOND = 400;
  private static final Duration DEADLINE = Duration.ofSeconds(60);
  private static final Duration HOLD = Duration.ofMillis(1500);

  interface Script {
    void follow(Nemesis nemesis, Load load) throws IOException, InterruptedException;
  }

  record Result(History history, Findings findings) {
    @Override
    public String toString() {
      return "" + new Timings(history) + new Coverage(history) + Summary.of(history) + findings;
    }
  }

  /** Light enough for two cores. */
  static Trial gentle(long seed) {
    var pace = new Pace(2, 1, Duration.ofMillis(50), DEADLINE);
    return new Trial(4, pace, HOLD, true, Launcher.QUICK_START, seed, false, false, 0);
  }

  static Trial brisk(long seed) {
    var pace = new Pace(4, 2, Duration.ofMillis(10), DEADLINE);
    return new Trial(5, pace, HOLD, true, Launcher.QUICK_START, seed, false, false, 0);
  }

  /**
   * A graph that fans out, on enough nodes that origins sort its batches, beside a stream of small
   * writes. The smaller trials meet neither.
   */
  static Trial wide(long seed) {
    var pace = new Pace(2, 1, Duration.ofMillis(50), DEADLINE);
    return new Trial(
        10, pace, HOLD, true, Launcher.QUICK_START, seed, true, false, STREAMED_WRITES_PER_SECOND);
  }

  /**
   * Like {@link #wide}, but each node has one worker and is nearly idle. So askers who press on
   * every other node make those nodes much busier than their partners.
   */
  static Trial quiet(long seed, int nodes) {
    var pace = new Pace(1, 1, Duration.ofMillis(200), DEADLINE);
    String oneWorker =
        Launcher.QUICK_START + " -XX:ActiveProcessorCount=1" + (nodes > 10 ? " -Xmx384m" : "");
    return new Trial(nodes, pace, HOLD, true, oneWorker, seed, true, false, 50);
  }

  /** For timing: direct links, the JVM as it ships, and three cores for each node. */
  static Trial timed(long seed) {
    var pace = new Pace(4, 2, Duration.ofMillis(10), Duration.ofSeconds(30));
    return new Trial(
        8,
        pace,
        Duration.ofSeconds(4),
        false,
        "-Xmx2g -XX:ActiveProcessorCount=3",
        seed,
        false,
        false,
        0);
  }

  Trial withLongLoop() {
    return new Trial(
        nodes, pace, leastHold, relayed, javaOptions, seed, isWide, true, streamedWritesPerSecond);
  }

  Result run(Path scratch, Script script) throws IOException, InterruptedException {
    try (var network = new Network();
        var cluster =
            LocalCluster.init(
                scratch, LocalCluster.peers(PEERS), Collections.nCopies(nodes, Network.HOST))) {
      configure(cluster, network);
      cluster.up();
      var history = new History();
      var load = new Load(cluster.description(), this::graph, history, pace, seed);
      try {
        try {
          load.start();
          if (streamedWritesPerSecond > 0) {
            load.stream(streamedWritesPerSecond);
          }
          if (isWide || hasLongLoop) {
            load.meter();
          }
          script.follow(new Nemesis(cluster, network, load, history, leastHold), load);
        } finally {
          load.stop();
        }
        load.audit();
      } catch (StalledException e) {
        history.stalls.add(String.valueOf(e.getMessage()));
      }
      var checker = new Checker(history);
      checker.checkAgainstFaults(cluster.description());
      return new Result(history, checker.findings());
    }
  }

  private Graph graph(List<String> peers) {
    return hasLongLoop ? new Loop(peers) : isWide ? new Web(peers) : new Ring(peers);
  }

  /** Odd nodes keep a short log, so their partners catch up from a checkpoint. */
  private void configure(LocalCluster cluster, Network network) throws IOException {
    for (int node = 0; node < nodes; node++) {
      cluster.node(node).useJavaOptions(javaOptions);
      Path settings = cluster.node(node).folder().resolve("node.conf");
      if (isWide) {
        Files.writeString(settings, "\nquery.sort-above = 0\n", StandardOpenOption.APPEND);
      }
      if (node % 2 == 1) {
        Files.writeString(settings, "\nstore.log = 1KiB\n", StandardOpenOption.APPEND);
      }
    }
    if (relayed) {
      network.relay(cluster, javaOptions);
    }
  }
}
