package org.peerlog.bench.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Deployment;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.neo4j.Neo4jDeployment;
import org.peerlog.bench.network.EmulatedNetwork;
import org.peerlog.bench.network.Impairment;
import org.peerlog.bench.peerlog.PeerlogDeployment;
import org.peerlog.bench.postgres.PostgresDeployment;
import org.peerlog.bench.report.Figures;
import org.peerlog.keelworks.Keelworks;

/** A folder with a system in it, and the world that it holds. */
record Testbed(Path folder, Setup setup, Keelworks world, Deployment deployment) {
  static Testbed open(Path folder) throws IOException {
    return open(folder, usualLauncher());
  }

  static Testbed open(Path folder, Path launcher) throws IOException {
    Testbed testbed = of(folder, Setup.read(folder), launcher);
    if (testbed.network().isRunning()) {
      testbed.network().enter();
    }
    return testbed;
  }

  static Testbed create(Path folder, Setup setup) throws IOException {
    return create(folder, setup, usualLauncher());
  }

  static Testbed create(Path folder, Setup setup, Path launcher) throws IOException {
    if (Setup.existsIn(folder)) {
      throw new IOException(folder + " already holds a system; name a new folder");
    }
    Testbed testbed = of(folder, setup, launcher);
    testbed.deployment.init();
    setup.save(folder);
    return testbed;
  }

  static Path usualLauncher() {
    return Path.of(System.getenv().getOrDefault("PEERLOG", "./peerlog"));
  }

  private static Testbed of(Path folder, Setup setup, Path launcher) {
    Keelworks world = setup.world();
    Deployment deployment =
        switch (setup.system()) {
          case PEERLOG -> new PeerlogDeployment(launcher, folder, setup, world);
          case NEO4J -> new Neo4jDeployment(folder, setup, world);
          case POSTGRES -> new PostgresDeployment(folder, setup, world);
        };
    return new Testbed(folder, setup, world, deployment);
  }

  EmulatedNetwork network() {
    return new EmulatedNetwork(folder);
  }

  /** Changes the network between the nodes. If it is not emulated yet, they must not be running. */
  void impair(Impairment impairment) throws IOException {
    if (network().isRunning()) {
      network().set(impairment);
      return;
    }
    if (setup.system() != Setup.Kind.PEERLOG || !setup.hosts().isEmpty()) {
      throw new IOException("only the network between Peerlog's nodes on this machine is emulated");
    }
    if (deployment.processes().values().stream()
        .flatMap(List::stream)
        .anyMatch(pid -> ProcessHandle.of(pid).isPresent())) {
      throw new IOException(
          "the nodes run on the plain loopback; use `bench down`, then `bench up --round-trip 0`");
    }
    network().start(PeerlogDeployment.linkPorts(setup), impairment);
    network().enter();
  }

  /** Starts and loads the system, and only then delays its packets, if the options ask for it. */
  Figures up(NetworkOptions options) throws IOException {
    Impairment wanted = options.toImpairment();
    if (options.areGiven()) {
      impair(Impairment.NONE);
    }
    deployment.start();
    Figures loaded = load(null);
    if (options.areGiven()) {
      impair(wanted);
    }
    return loaded;
  }

  void stop() throws IOException {
    deployment.stop();
    network().stop();
  }

  /** The labels that every honest figure needs. */
  static Figures describe(String scenario, Setup setup) {
    var figures = new Figures().put("scenario", scenario);
    figures.put("system", setup.system().name().toLowerCase(Locale.ROOT));
    figures.put("seed", setup.seed()).put("peers", setup.peers());
    figures.put("facts", setup.facts()).put("unrelated", setup.unrelated());
    if (setup.standardRules()) {
      figures.put("standard_rules", true).put("own_practices", setup.ownPractices());
    }
    if (setup.ownSources()) {
      figures.put("own_sources", true);
    }
    if (setup.manyLoops()) {
      figures.put("many_loops", true);
    }
    figures.put("nodes", setup.nodes());
    figures.put("machines", Math.max(1, setup.hosts().stream().distinct().count()));
    String cpus = setup.cpus();
    return cpus == null ? figures : figures.put("system_cores", Shell.cores(cpus).cardinality());
  }

  Figures load(@Nullable String node) throws IOException {
    long start = System.nanoTime();
    long facts = deployment.load(node);
    double seconds = (System.nanoTime() - start) / 1e9;
    return describe("load", setup)
        .put("facts_loaded", facts)
        .put("seconds", seconds)
        .put("facts_per_s", facts / seconds);
  }

  /** Stops the system and deletes its folder. */
  void discard() throws IOException {
    stop();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
