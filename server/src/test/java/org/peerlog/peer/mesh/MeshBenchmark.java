package org.peerlog.peer.mesh;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Links;
import org.peerlog.peer.config.NodeFolder;

/**
 * The CPU that a frame costs, at both ends together, kernel included. One worker thread sends and
 * waits for the arrivals, so each round pays for the same wake-ups as a query does.
 *
 * <p>{@code taskset -c 3 tools/test-java org.peerlog.peer.mesh.MeshBenchmark BoringSSL}, or {@code
 * JDK}
 */
public final class MeshBenchmark implements Links.Listener {
  private static final int NODES = 17;
  private static final long ROUND_NANOS = 1_000_000_000L;
  private static final int ROUNDS = 5;

  private final Semaphore arrivals = new Semaphore(0);
  private final List<Links> links = new ArrayList<>();

  private MeshBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("mesh");
    try (var cluster = new TestMesh(folder, NODES)) {
      new MeshBenchmark().run(cluster, args[0]);
    } finally {
      try (var files = Files.walk(folder)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  private void run(TestMesh cluster, String tls) {
    for (int node = 0; node < NODES; node++) {
      var mesh =
          new Mesh(
              NodeFolder.open(cluster.home(node)),
              new SimpleMeterRegistry(),
              Release.CURRENT,
              TestMesh.oneThread(!tls.equals("JDK")));
      mesh.listen(Lane.QUERY, this);
      mesh.start();
      links.add(mesh.links(Lane.QUERY));
    }
    double before = cpuMicros();
    for (int from = 0; from < NODES; from++) {
      for (int to = 0; to < from; to++) {
        links.get(from).send(to, new byte[1]);
        links.get(from).flush();
        arrivals.acquireUninterruptibly();
      }
    }
    double handshakeMillis = (cpuMicros() - before) / 1000 / (NODES * (NODES - 1) / 2.0);
    for (int i = 0; i < 2; i++) {
      median(1, 1, 200);
    }
    System.out.printf(
        "RESULT %s | cold handshake %.1f ms | us for each frame: lone 200 B %.1f | lone 2 kB %.1f"
            + " | 16 links at once %.1f | 32 to a link %.2f | 64 kB %.0f%n",
        tls,
        handshakeMillis,
        median(1, 1, 200),
        median(1, 1, 2000),
        median(16, 1, 200),
        median(1, 32, 200),
        median(1, 8, 64_000));
  }

  private double median(int destinations, int framesForEach, int bytes) {
    var costs = new ArrayList<Double>();
    for (int round = 0; round < ROUNDS; round++) {
      double before = cpuMicros();
      long frames = 0;
      for (long end = System.nanoTime() + ROUND_NANOS; System.nanoTime() < end; ) {
        int count = destinations * framesForEach;
        for (int i = 0; i < count; i++) {
          links.getFirst().send(1 + i % destinations, new byte[bytes]);
        }
        links.getFirst().flush();
        arrivals.acquireUninterruptibly(count);
        frames += count;
      }
      costs.add((cpuMicros() - before) / (double) frames);
    }
    return costs.stream().sorted().toList().get(ROUNDS / 2);
  }

  private static double cpuMicros() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1000.0;
  }

  @Override
  public void received(int node, byte[] frame) {
    arrivals.release();
  }

  @Override
  public void lost(int node) {
    throw new IllegalStateException("lost node " + node);
  }

  @Override
  public void restored(int node) {}
}
