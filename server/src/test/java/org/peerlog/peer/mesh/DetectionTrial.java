package org.peerlog.peer.mesh;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.peerlog.datalog.release.Release;
import org.peerlog.peer.mesh.TestMesh.Running;

/**
 * Times the failure detector against a real process. Node 0 is a cold JVM of its own on one core;
 * all the others live here and probe it without pause, while it is killed, paused and starved.
 *
 * <p>{@code tools/test-java org.peerlog.peer.mesh.DetectionTrial NEW_FOLDER NODES CORE}
 */
public final class DetectionTrial {
  private static final int SPINNING_THREADS = 16;
  private static final int STARVED_SECONDS = 10;

  private final List<Running> watchers = new ArrayList<>();

  private DetectionTrial() {}

  public static void main(String[] args) throws Exception {
    if (args.length == 1) {
      beTheSubject(Path.of(args[0]));
      return;
    }
    try (var cluster = new TestMesh(Path.of(args[0]), Integer.parseInt(args[1]))) {
      new DetectionTrial().run(cluster, Integer.parseInt(args[1]), args[2]);
    }
  }

  /** Says when it listens, starts spinning at the first byte of input, and ends with the input. */
  private static void beTheSubject(Path home) throws IOException {
    new Running(
            home,
            Release.CURRENT,
            new MeshTuning(1, /* predials= */ true, /* prefersNativeTls= */ true))
        .mesh.start();
    System.out.println("listening");
    for (int i = System.in.read() < 0 ? SPINNING_THREADS : 0; i < SPINNING_THREADS; i++) {
      Thread.ofPlatform().daemon().start(DetectionTrial::spin);
    }
    System.in.readAllBytes();
  }

  private static void spin() {
    while (!Thread.interrupted()) {}
  }

  private void run(TestMesh cluster, int nodes, String core) throws Exception {
    cluster.configure(0, "links.patience = 1s");
    for (int node = 1; node < nodes; node++) {
      watchers.add(
          cluster.start(
              node, TestMesh.oneThread(/* prefersNativeTls= */ true), "links.patience = 1s"));
    }
    Process subject = launch(cluster.home(0), core);
    var prober = Executors.newSingleThreadScheduledExecutor();
    try {
      time("predialled, from listening", "up", 1);
      report("its CPU so far: " + subject.info().totalCpuDuration().orElseThrow());
      Runnable probe = () -> watchers.forEach(watcher -> watcher.links().probe(0));
      var _ = prober.scheduleWithFixedDelay(probe, 0, 100, TimeUnit.MILLISECONDS);
      for (int round = 0; round < 3; round++) {
        subject.toHandle().destroyForcibly();
        time("killed, lost", "down", 1);
        subject.waitFor();
        subject = launch(cluster.home(0), core);
        time("restarted, restored", "down", 0);
        Thread.sleep(1000);
        signal(subject, "STOP");
        time("paused, lost", "down", 1);
        signal(subject, "CONT");
        time("resumed, restored", "down", 0);
        Thread.sleep(1000);
      }
      subject.getOutputStream().write(1);
      subject.getOutputStream().flush();
      Thread.sleep(STARVED_SECONDS * 1000L);
      report("losses, of which 6 for each watcher were real: " + total("losses"));
    } finally {
      prober.shutdownNow();
      subject.destroyForcibly();
    }
  }

  /** Until the first watcher, and until the last, has that value on that gauge. */
  private void time(String what, String gauge, int value) {
    long start = System.nanoTime();
    int all = watchers.size();
    TestMesh.await(what, () -> total(gauge) != (1 - value) * all);
    long first = System.nanoTime() - start;
    TestMesh.await(what, () -> total(gauge) == value * all);
    long last = System.nanoTime() - start;
    report("%s: %d to %d ms".formatted(what, first / 1_000_000, last / 1_000_000));
  }

  private int total(String meter) {
    return (int) watchers.stream().mapToDouble(watcher -> watcher.count(meter)).sum();
  }

  private static Process launch(Path home, String core) throws IOException {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classes = System.getProperty("java.class.path");
    var command = new ArrayList<>(List.of("taskset", "-c", core, java, "-cp", classes));
    command.addAll(List.of(DetectionTrial.class.getName(), home.toString()));
    Process subject = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
    var _ = subject.inputReader().lines().anyMatch("listening"::equals);
    return subject;
  }

  private static void signal(Process process, String name) throws Exception {
    new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }

  private static void report(String line) {
    System.out.println("RESULT " + line);
  }
}
