package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Links;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.membership.ClusterInit;

/** Real meshes on loopback, in this process. Peer pK lives on nodes K and K + 1. */
public final class TestMesh implements AutoCloseable {
  private static final AtomicInteger PORTS_TAKEN =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(900));
  private static final long WAIT_SECONDS = 60;

  sealed interface Event {}

  record Received(int node, byte[] frame) implements Event {}

  record Lost(int node) implements Event {}

  record Restored(int node) implements Event {}

  /** One running node, and all that its listeners were told. */
  static final class Running implements Links.Listener {
    final NodeFolder folder;
    final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    final Set<Integer> suspects = ConcurrentHashMap.newKeySet();
    final Mesh mesh;

    Running(Path home, Release release, MeshTuning tuning) {
      folder = NodeFolder.open(home);
      mesh = new Mesh(folder, meters, release, tuning);
    }

    Links links() {
      return mesh.links(Lane.QUERY);
    }

    void send(int node, byte... frame) {
      links().send(node, frame);
      links().flush();
    }

    Event next() throws InterruptedException {
      Event event = events.poll(WAIT_SECONDS, TimeUnit.SECONDS);
      assertThat(event).as("an event at " + folder.address().name()).isNotNull();
      return event;
    }

    byte[] nextFrame() throws InterruptedException {
      Event event = next();
      assertThat(event).isInstanceOf(Received.class);
      return ((Received) event).frame();
    }

    double count(String meter) {
      return meters.find("peerlog.links." + meter).meters().stream()
          .mapToDouble(found -> found.measure().iterator().next().getValue())
          .sum();
    }

    @Override
    public void received(int node, byte[] frame) {
      events.add(new Received(node, frame));
    }

    @Override
    public void lost(int node) {
      events.add(new Lost(node));
    }

    @Override
    public void restored(int node) {
      events.add(new Restored(node));
    }

    @Override
    public void suspected(int node) {
      suspects.add(node);
    }

    @Override
    public void cleared(int node) {
      suspects.remove(node);
    }
  }

  private final Path folder;
  private final List<Running> running = new ArrayList<>();
  private final Map<Path, MeshTuning> tunings = new HashMap<>();

  public TestMesh(Path folder, int nodes) {
    this.folder = folder;
    List<String> peers = IntStream.range(0, nodes).mapToObj(i -> "p" + i).toList();
    new ClusterInit(folder, peers, ClusterInit.loopback(nodes), freePorts(2 * nodes)).run();
    // Unless a test says otherwise: no dials of the mesh's own, and patience for any machine.
    for (int node = 0; node < nodes; node++) {
      tunings.put(home(node), predialling(false));
      configure(node, "links.patience = 20s");
    }
  }

  static MeshTuning predialling(boolean predials) {
    return new MeshTuning(2, predials, /* prefersNativeTls= */ true);
  }

  static MeshTuning nativeTls(boolean prefersNativeTls) {
    return new MeshTuning(2, /* predials= */ false, prefersNativeTls);
  }

  static MeshTuning oneThread(boolean prefersNativeTls) {
    return new MeshTuning(1, /* predials= */ false, prefersNativeTls);
  }

  public Path home(int node) {
    return folder.resolve("nodes/n" + node);
  }

  public Path authority() {
    return folder.resolve("authority");
  }

  void configure(int node, String... lines) {
    try {
      Path file = home(node).resolve(NodeFolder.CONFIGURATION);
      Files.write(file, List.of(lines), StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Running start(int node, String... settings) {
    configure(node, settings);
    return start(home(node));
  }

  Running start(int node, MeshTuning tuning, String... settings) {
    tunings.put(home(node), tuning);
    return start(node, settings);
  }

  Running start(Path home) {
    return start(home, Release.CURRENT);
  }

  Running start(Path home, Release release) {
    var node = new Running(home, release, tunings.getOrDefault(home, MeshTuning.forThisMachine()));
    running.add(node);
    for (Lane lane : Lane.values()) {
      node.mesh.listen(lane, node);
    }
    node.mesh.start();
    return node;
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(WAIT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left for: " + what).isPositive();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }

  /**
   * The first of so many that are free now, below the ephemeral range. Each of Maven's test JVMs
   * has a range of its own, or another could take a port while its node restarts.
   */
  public static int freePorts(int count) {
    int first = 10_000 + Integer.getInteger("test.fork", 0) % 10 * 1000;
    while (true) {
      int base = first + PORTS_TAKEN.getAndAdd(count) % 900;
      if (IntStream.range(base, base + count).allMatch(TestMesh::isFree)) {
        return base;
      }
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  @Override
  public void close() {
    running.forEach(node -> node.mesh.close());
  }
}
