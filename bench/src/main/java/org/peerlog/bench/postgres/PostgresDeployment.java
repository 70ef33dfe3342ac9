package org.peerlog.bench.postgres;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Deployment;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.drive.Target;
import org.peerlog.keelworks.Keelworks;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A private PostgreSQL server on loopback. Commits are synced, but it has no replica. It refuses to
 * run as root, so root runs it as the package's {@code postgres} user.
 */
public final class PostgresDeployment implements Deployment {
  /** Where the server's programs are; {@code POSTGRES_BIN} overrides Debian's place. */
  public static final Path PROGRAMS =
      Path.of(System.getenv().getOrDefault("POSTGRES_BIN", "/usr/lib/postgresql/15/bin"));

  private static final String USER = "postgres";
  private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

  private static final long BUFFER_BYTES_PER_FACT = 200;

  private final Path folder;
  private final Path data;
  private final Setup setup;
  private final Keelworks world;

  public PostgresDeployment(Path folder, Setup setup, Keelworks world) {
    this.folder = folder.toAbsolutePath();
    this.data = this.folder.resolve("data");
    this.setup = setup;
    this.world = world;
  }

  @Override
  public void init() throws IOException {
    if (!Files.isExecutable(PROGRAMS.resolve("initdb"))) {
      throw new IOException(
          "PostgreSQL is not in " + PROGRAMS + "; install postgresql-15, or set POSTGRES_BIN");
    }
    Files.createDirectories(folder);
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    Path password = Files.writeString(folder.resolve("password"), UUID.randomUUID().toString());
    if (ROOT) {
      Shell.run(List.of("chown", "-R", USER, folder.toString()));
    }
    Shell.run(
        program(
            "initdb",
            "-U",
            USER,
            "-A",
            "scram-sha-256",
            "--pwfile=" + password,
            "--locale=C",
            "-N"));
    long facts = setup.facts() * (1 + setup.unrelated());
    long buffersMib = 128 + facts * BUFFER_BYTES_PER_FACT / (1 << 20);
    Files.writeString(
        data.resolve("postgresql.conf"),
        Sql.resource("postgresql.conf")
            + "port = %s\nshared_buffers = %sMB\n".formatted(setup.port(), buffersMib),
        StandardOpenOption.APPEND);
  }

  @Override
  public void start() throws IOException {
    if (postmaster().isEmpty()) {
      Shell.run(setup.pinned(program("pg_ctl", "-l", folder + "/server.log", "-w", "start")));
    }
  }

  @Override
  public long load(@Nullable String node) throws IOException {
    try {
      return new Warehouse(world, database()).load();
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public Target connect() throws IOException {
    try {
      return new PostgresTarget(world, database(), setup.rivalConnections());
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public Map<String, List<Long>> processes() {
    Stream<ProcessHandle> all =
        postmaster().stream().flatMap(top -> Stream.concat(Stream.of(top), top.children()));
    return Map.of(PostgresTarget.NODE, all.map(ProcessHandle::pid).toList());
  }

  @Override
  public void stop() throws IOException {
    if (postmaster().isPresent()) {
      Shell.run(program("pg_ctl", "-m", "fast", "-w", "stop"));
    }
  }

  private Optional<ProcessHandle> postmaster() {
    try {
      String pid = Files.readAllLines(data.resolve("postmaster.pid")).getFirst();
      return ProcessHandle.of(Long.parseLong(pid));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private DataSource database() throws IOException {
    var source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://127.0.0.1:%s/postgres".formatted(setup.port()));
    source.setUser(USER);
    source.setPassword(Files.readString(folder.resolve("password")));
    source.setPrepareThreshold(1);
    return source;
  }

  private List<String> program(String name, String... arguments) {
    var command = new ArrayList<>(ROOT ? List.of("runuser", "-u", USER, "--") : List.<String>of());
    command.addAll(List.of(PROGRAMS.resolve(name).toString(), "-D", data.toString()));
    command.addAll(List.of(arguments));
    return command;
  }
}
