package org.peerlog.bench.command;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Shell;
import picocli.CommandLine.Option;

/** The options that describe a new system and its data. */
final class SetupOptions {
  private static final int PORTS_PER_NODE = 4;

  @Option(names = "--system", description = "peerlog (the default), postgres or neo4j.")
  Setup.Kind system = Setup.Kind.PEERLOG;

  @Option(names = "--seed", description = "Chooses the graph. Default: 1.")
  long seed = 1;

  @Option(names = "--peers", description = "Default: 400.")
  int peers = 400;

  @Option(names = "--facts", description = "About how many, such as 2e6 or 8e9. Default: 2e7.")
  double facts = 2e7;

  @Option(names = "--unrelated", description = "Adds N times as many facts that no audit reaches.")
  int unrelated;

  @Option(names = "--standard-rules", description = "The same graph, under the standard rules.")
  boolean standardRules;

  @Option(names = "--own-practices", description = "The standard rules, which a third add to.")
  boolean ownPractices;

  @Option(names = "--own-sources", description = "Half list other parts than they follow.")
  boolean ownSources;

  @Option(names = "--many-loops", description = "Thousands of loops, which writes break and mend.")
  boolean manyLoops;

  @Option(names = "--nodes", description = "Node processes on this machine. Default: 12.")
  int nodes = 12;

  @Option(names = "--hosts", split = ",", description = "One node on each, instead of --nodes.")
  List<String> hosts = List.of();

  @Option(
      names = "--twins",
      arity = "0..1",
      fallbackValue = "0",
      paramLabel = "LARGE",
      description =
          "Two nodes hold the same peers, the largest with the smallest. The first LARGE nodes,"
              + " which have more cores, pair among themselves.")
  @Nullable Integer largeTwins;

  @Option(names = "--port", description = "The first port. Default: free ones, or 7400 on --hosts.")
  @Nullable Integer port;

  @Option(names = "--cpus", description = "Holds the system to these cores (0-7), the driver off.")
  @Nullable String cpus;

  Setup toSetup() {
    return toSetup(system, 0);
  }

  /**
   * @param portOffset added to a given port, so that several systems can run at once
   */
  Setup toSetup(Setup.Kind kind, int portOffset) {
    if (cpus != null) {
      Shell.cores(cpus);
    }
    if (standardRules && kind == Setup.Kind.POSTGRES) {
      throw new IllegalArgumentException("only Peerlog and Neo4j have --standard-rules");
    }
    if (ownPractices && kind != Setup.Kind.PEERLOG) {
      throw new IllegalArgumentException("only Peerlog has --own-practices");
    }
    if (ownSources && (ownPractices || kind == Setup.Kind.POSTGRES)) {
      throw new IllegalArgumentException("--own-sources is not for PostgreSQL or --own-practices");
    }
    int count = kind != Setup.Kind.PEERLOG ? 1 : hosts.isEmpty() ? nodes : hosts.size();
    int first =
        port != null
            ? port + portOffset
            : hosts.isEmpty() ? freePorts(count * PORTS_PER_NODE) : 7400;
    return new Setup(
        kind,
        seed,
        peers,
        (long) facts,
        unrelated,
        standardRules || ownPractices,
        ownPractices,
        ownSources,
        manyLoops,
        count,
        hosts,
        largeTwins == null || kind != Setup.Kind.PEERLOG ? null : twins(largeTwins, count),
        first,
        cpus);
  }

  /** Peers are numbered by size, and so are their nodes. */
  private static String twins(int large, int nodes) {
    if (large < 0 || large > nodes || large % 2 != 0 || nodes % 2 != 0) {
      throw new IllegalArgumentException("--twins needs even numbers of large and of other nodes");
    }
    return Stream.concat(endsInwards(0, large), endsInwards(large, nodes)).collect(joining(","));
  }

  private static Stream<String> endsInwards(int first, int end) {
    return IntStream.range(0, (end - first) / 2).mapToObj(i -> (first + i) + ":" + (end - 1 - i));
  }

  private static int freePorts(int count) {
    for (int attempt = 0; attempt < 100; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(10_000, 32_000 - count);
      try {
        for (int port = first; port < first + count; port++) {
          new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        }
        return first;
      } catch (IOException _) {
        // One is in use; try elsewhere.
      }
    }
    throw new IllegalArgumentException("found no " + count + " free ports in a row; give --port");
  }
}
