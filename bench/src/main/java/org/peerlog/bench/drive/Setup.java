package org.peerlog.bench.drive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.report.Json;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Rules;
import org.peerlog.keelworks.graph.Scale;

/**
 * What is measured, and on what data. Saved in the system's folder, so that later commands and
 * other machines agree on it.
 *
 * @param hosts one for each node, or empty if all are on this machine
 * @param twins pairs of nodes that hold each other's replicas, such as 0:3, or null for none
 * @param cpus the cores that the system is held to, as taskset writes them
 */
public record Setup(
    Kind system,
    long seed,
    int peers,
    long facts,
    int unrelated,
    boolean standardRules,
    boolean ownPractices,
    boolean ownSources,
    boolean manyLoops,
    int nodes,
    List<String> hosts,
    @Nullable String twins,
    int port,
    @Nullable String cpus) {
  private static final String FILE = "bench.json";

  /** The systems that can be measured. */
  public enum Kind {
    PEERLOG,
    POSTGRES,
    NEO4J
  }

  public static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(FILE));
  }

  public static Setup read(Path folder) throws IOException {
    if (!existsIn(folder)) {
      throw new IOException(
          "there is no %s in %s; make it with `bench up` or `bench init`".formatted(FILE, folder));
    }
    return Json.MAPPER.readValue(folder.resolve(FILE).toFile(), Setup.class);
  }

  public void save(Path folder) throws IOException {
    Json.MAPPER.writeValue(folder.resolve(FILE).toFile(), this);
  }

  public Keelworks world() {
    return new Keelworks(seed, new Scale(peers, facts, unrelated, manyLoops), rules());
  }

  private Rules rules() {
    if (ownSources) {
      return standardRules ? Rules.STANDARD_WITH_OWN_SOURCES : Rules.BENCHMARK_WITH_OWN_SOURCES;
    }
    return ownPractices
        ? Rules.STANDARD_WITH_ADDITIONS
        : standardRules ? Rules.STANDARD : Rules.BENCHMARK;
  }

  public int cores() {
    return cpus == null
        ? Runtime.getRuntime().availableProcessors()
        : Shell.cores(cpus).cardinality();
  }

  /** More than the cores, so that a rival's small audits don't wait behind its large ones. */
  public int rivalConnections() {
    return Math.min(512, Integer.getInteger("bench.connections", 4) * cores());
  }

  /** Whether the two differ in nothing but their ports. */
  public boolean isAlike(Setup other) {
    return other.equals(
        new Setup(
            system,
            seed,
            peers,
            facts,
            unrelated,
            standardRules,
            ownPractices,
            ownSources,
            manyLoops,
            nodes,
            hosts,
            twins,
            other.port,
            cpus));
  }

  /** The command, held to the system's cores if there are any. */
  public List<String> pinned(List<String> command) {
    return Shell.pinned(cpus, command);
  }
}
