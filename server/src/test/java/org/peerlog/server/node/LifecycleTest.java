package org.peerlog.server.node;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.peer.mesh.socket.IoThread;
import org.peerlog.peer.process.Failures;
import org.slf4j.LoggerFactory;

/** Each test has a process of its own, since what is tested is how that ends. */
class LifecycleTest {
  private static final int ENDED_BY_SIGTERM = 143;

  private final List<Process> started = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"thread", "timer", "links", "http"})
  void anErrorOnAnyThreadStopsTheNodeAndIsLogged(String where) throws Exception {
    Process node = start(where);
    assertThat(exitCode(node)).isEqualTo(1);
    assertThat(node.errorReader().lines()).anyMatch(line -> line.contains("no thread for you"));
  }

  @Test
  void neitherBugsThatInputCanCauseNorALogThatNobodyReadsStopTheNode() throws Exception {
    Process node = start("survivable");
    assertThat(node.inputReader().readLine()).isEqualTo("running");
    node.toHandle().destroy();
    assertThat(exitCode(node)).isEqualTo(ENDED_BY_SIGTERM);
  }

  @Test
  void sigtermEndsANodeWhoseClosingHangs() throws Exception {
    Process node = start("hanging");
    assertThat(node.inputReader().readLine()).isEqualTo("running");
    node.toHandle().destroy();
    assertThat(exitCode(node)).isEqualTo(1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyTheOptimizingCompilerGivesWayToANodesRequests() throws Exception {
    Process node = start("hanging");
    assertThat(node.inputReader().readLine()).isEqualTo("running");
    assertThat(niceness(node, "C2 Compiler")).isGreaterThanOrEqualTo(5);
    assertThat(niceness(node, "C1 Compiler")).isEqualTo(niceness(node, "java"));
  }

  /** Of the oldest thread whose name begins so. */
  private static int niceness(Process process, String thread) throws IOException {
    try (var threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path each : threads) {
        String stat = Files.readString(each.resolve("stat"));
        if (stat.contains("(" + thread)) {
          return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
        }
      }
    }
    throw new AssertionError("there is no thread " + thread);
  }

  private Process start(String scenario) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    started.add(
        new ProcessBuilder(java, "-Xmx64m", "-cp", classes, Child.class.getName(), scenario)
            .start());
    return started.getLast();
  }

  private static int exitCode(Process node) throws InterruptedException {
    assertThat(node.waitFor(1, MINUTES)).as("the process has ended").isTrue();
    return node.exitValue();
  }

  @AfterEach
  void endChildren() {
    started.forEach(Process::destroyForcibly);
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws InterruptedException {
      Lifecycle process = Lifecycle.takeOver();
      Runnable error = throwing(new OutOfMemoryError("no thread for you"));
      switch (arguments[0]) {
        case "thread" -> Thread.startVirtualThread(error);
        case "timer" -> Executors.newScheduledThreadPool(1).execute(Failures.guarded(error));
        case "links" -> new IoThread("links").execute(error);
        case "http" -> Vertx.vertx().runOnContext(_ -> error.run());
        case "hanging" ->
            process.onSignal(new Semaphore(0)::acquireUninterruptibly, Duration.ofMillis(200));
        default -> {
          process.onSignal(() -> {}, Duration.ofMinutes(5));
          Thread.startVirtualThread(throwing(new StackOverflowError())).join();
          Thread.startVirtualThread(
                  () -> {
                    throw new IllegalStateException("a bug");
                  })
              .join();
          for (int line = 0; line < 1500; line++) {
            LoggerFactory.getLogger(Child.class).warn("x".repeat(2000));
          }
        }
      }
      System.out.println("running");
      Thread.sleep(Duration.ofMinutes(2));
      Runtime.getRuntime().halt(0);
    }

    private static Runnable throwing(Error error) {
      return () -> {
        throw error;
      };
    }
  }
}
