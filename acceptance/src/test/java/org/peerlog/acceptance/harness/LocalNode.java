package org.peerlog.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's process, and the faults that a test can do to it. It ends when the test's JVM does.
 */
public final class LocalNode {
  private final Path folder;
  private volatile @Nullable Process process;
  private final Map<String, String> environment = new HashMap<>();
  private String javaOptions = Launcher.QUICK_START;
  private List<String> prefix = List.of();

  public LocalNode(Path folder) {
    this.folder = folder;
  }

  public Path folder() {
    return folder;
  }

  public Path data() {
    return folder.resolve("data");
  }

  /** For each start from now on, in place of {@link Launcher#QUICK_START}. */
  public void useJavaOptions(String options) {
    javaOptions = options;
  }

  /** For each start from now on. The cores are listed as for {@code taskset}, such as 2-3. */
  public void useCores(String cores) {
    prefix = List.of("taskset", "-c", cores);
  }

  /** For each start from now on. */
  public void setEnvironment(String name, String value) {
    environment.put(name, value);
  }

  public long pid() {
    return started().pid();
  }

  public String log() throws IOException {
    return Files.readString(folder.resolve("node.log"));
  }

  public boolean isRunning() {
    Process current = process;
    return current != null && current.isAlive();
  }

  /** Whether the process has ended though no test asked it to. */
  public boolean hasCrashed() {
    Process current = process;
    return current != null && !current.isAlive();
  }

  /** Returns at once; {@link LocalCluster#awaitServing} waits. */
  public void start() throws IOException {
    assertThat(isRunning()).as("%s is already running", folder).isFalse();
    ProcessBuilder command = Launcher.command("node", folder, "--until-input-ends");
    command.command().addAll(0, prefix);
    command.environment().put("PEERLOG_JAVA_OPTS", javaOptions);
    command.environment().putAll(environment);
    process =
        command
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(folder.resolve("node.log").toFile()))
            .start();
  }

  /** SIGKILL. */
  public void kill() {
    Process current = process;
    process = null;
    if (current != null) {
      // Through the handle, since Process would close the node's input, and so stop it gracefully.
      current.toHandle().destroyForcibly();
      current.onExit().join();
    }
  }

  /** SIGTERM, which the node must obey. */
  public void stop() throws InterruptedException {
    Process current = started();
    current.toHandle().destroy();
    assertThat(current.waitFor(1, TimeUnit.MINUTES)).as("%s stops on SIGTERM", folder).isTrue();
    process = null;
  }

  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /** Kills it and starts it again. */
  public void restart() throws IOException {
    kill();
    start();
  }

  /** Kills it and empties its disk. */
  public void wipe() throws IOException {
    kill();
    delete(data());
  }

  /** Kills it and copies its disk to a new folder, for {@link #restoreDisk}. */
  public void saveDisk(Path copy) throws IOException {
    kill();
    copy(data(), copy);
  }

  /** Kills it and puts an old disk back. */
  public void restoreDisk(Path copy) throws IOException {
    wipe();
    copy(copy, data());
  }

  private void signal(String name) throws IOException, InterruptedException {
    Launcher.run(new ProcessBuilder("bash", "-c", "kill -" + name + " " + started().pid()))
        .expect(0);
  }

  private Process started() {
    Process current = process;
    if (current == null) {
      throw new IllegalStateException(folder + " is not running");
    }
    return current;
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
