package org.peerlog.bench.neo4j;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Deployment;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.drive.Target;
import org.peerlog.keelworks.Keelworks;

/** A process that embeds Neo4j, on loopback. Commits are synced, but it has no replica. */
public final class Neo4jDeployment implements Deployment {
  /** Where {@code mvn -Pneo4j package} put the jars; {@code tools/bench} says. */
  private static final Path JARS = Path.of(System.getProperty("bench.neo4j", "bench/neo4j/target"));

  /** About twice what the store takes on disk, so that all of it stays in the page cache. */
  private static final long CACHE_BYTES_PER_FACT = 120;

  private static final long HEAP_MIB_PER_CORE = 768;

  private final Path folder;
  private final Path imported;
  private final Path pid;
  private final Setup setup;
  private final Keelworks world;

  public Neo4jDeployment(Path folder, Setup setup, Keelworks world) {
    this.folder = folder.toAbsolutePath();
    this.imported = this.folder.resolve("imported");
    this.pid = this.folder.resolve("pid");
    this.setup = setup;
    this.world = world;
  }

  @Override
  public void init() throws IOException {
    if (!Files.isDirectory(JARS.resolve("lib"))) {
      throw new IOException(
          "Neo4j is optional, and is not built; run `mvn -Pneo4j -pl bench/neo4j package`");
    }
    Files.createDirectories(folder.resolve("conf"));
    Files.writeString(folder.resolve("conf/neo4j.conf"), "");
  }

  /** The bulk importer needs the database stopped, so a new one starts only once it is loaded. */
  @Override
  public void start() throws IOException {
    if (!Files.exists(imported) || process().isPresent()) {
      return;
    }
    long cacheBytes = (128L << 20) + CACHE_BYTES_PER_FACT * setup.facts() * (1 + setup.unrelated());
    var command = java("org.peerlog.rival.neo4j.Server", folder, setup.port(), cacheBytes);
    Path log = folder.resolve("server.log");
    Process server =
        new ProcessBuilder(setup.pinned(command))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    Files.writeString(pid, Long.toString(server.pid()));
    while (!isListening()) {
      if (!server.isAlive()) {
        throw new IOException("Neo4j did not start:\n" + Files.readString(log));
      }
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  @Override
  public long load(@Nullable String node) throws IOException {
    if (Files.exists(imported)) {
      return 0;
    }
    long facts = ImportFiles.write(world, folder);
    List<Path> files = ImportFiles.in(folder);
    var command =
        new ArrayList<>(
            List.of("env", "NEO4J_HOME=" + folder, "NEO4J_CONF=" + folder.resolve("conf")));
    command.addAll(
        java(
            "org.neo4j.cli.AdminTool",
            "database",
            "import",
            "full",
            "--overwrite-destination",
            "--id-type=integer",
            "--max-off-heap-memory=2G",
            "--report-file=" + folder.resolve("import.report"),
            "--nodes=Member=" + files.get(0),
            "--nodes=Part=" + files.get(1),
            "--relationships=" + files.get(2)));
    Shell.run(command);
    for (Path file : files) {
      Files.delete(file);
    }
    Files.createFile(imported);
    start();
    return facts;
  }

  @Override
  public Target connect() {
    return new Neo4jTarget(world, setup.port(), setup.rivalConnections());
  }

  @Override
  public Map<String, List<Long>> processes() {
    return Map.of(Neo4jTarget.NODE, process().map(ProcessHandle::pid).stream().toList());
  }

  @Override
  public void stop() throws IOException {
    process().ifPresent(Shell::terminate);
    Files.deleteIfExists(pid);
  }

  private Optional<ProcessHandle> process() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pid)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private boolean isListening() throws IOException {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), setup.port())) {
      return true;
    } catch (ConnectException _) {
      return false;
    }
  }

  /** The parallel collector gives the most throughput, and its pauses are far below a second. */
  private List<String> java(String mainClass, Object... arguments) {
    long heapMib = HEAP_MIB_PER_CORE * Math.max(4, setup.cores());
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms" + heapMib + "m",
                "-Xmx" + heapMib + "m",
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--add-opens=java.base/java.io=ALL-UNNAMED",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "-cp",
                JARS + "/peerlog-bench-neo4j.jar:" + JARS + "/lib/*",
                mainClass));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return command;
  }
}
