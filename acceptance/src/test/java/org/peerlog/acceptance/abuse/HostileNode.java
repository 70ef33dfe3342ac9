package org.peerlog.acceptance.abuse;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.peerlog.acceptance.harness.LocalNode;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.Mesh;
import org.peerlog.peer.replication.HostileCatchUp;
import org.peerlog.peer.replication.HostileReplicationFrames;

/**
 * Takes the place of a member's node, with its keys and the server's own links, and sends whatever
 * frames it likes.
 */
final class HostileNode implements AutoCloseable {
  private static final Duration VOLLEY = Duration.ofSeconds(3);
  private static final long PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  private final NodeFolder folder;
  private final Mesh mesh;
  private final HostileCatchUp catchUp;
  private final AtomicInteger losses = new AtomicInteger();

  /** By node, the reconciliation that its copy last spoke of. */
  private final Map<Integer, Long> reconciliations = new ConcurrentHashMap<>();

  /** Until then nothing is read, so that replies pile up at their senders. */
  private volatile Instant readsFrom = Instant.MIN;

  /** Kills the node's own process. */
  HostileNode(LocalNode process) {
    process.kill();
    folder = NodeFolder.open(process.folder());
    Peer own = requireNonNull(folder.get().peer(Value.of(Target.ON_HOSTILE_NODE.getLast())));
    catchUp = new HostileCatchUp(folder.get(), own);
    mesh = new Mesh(folder, new SimpleMeterRegistry());
    for (Lane lane : Lane.values()) {
      mesh.listen(lane, new Listener(lane));
    }
    mesh.start();
  }

  static boolean sends(String kind) {
    return HostileFrames.KINDS.containsKey(kind)
        || HostileFrames.LATER_KINDS.containsKey(kind)
        || kind.equals(FalseDirectories.KIND);
  }

  HostileFrames frames(Random random) {
    return new HostileFrames(
        folder, random, node -> reconciliations.getOrDefault(node, 0L), catchUp);
  }

  /** Goes through the kinds in a random order, again and again. */
  void runUntil(Instant end, List<String> kinds, long seed, Findings findings) {
    var random = new Random(seed);
    HostileFrames frames = frames(random);
    List<String> left = new ArrayList<>();
    while (!kinds.isEmpty() && Instant.now().isBefore(end)) {
      if (left.isEmpty()) {
        left.addAll(kinds);
      }
      String kind = left.remove(random.nextInt(left.size()));
      if (kind.equals(FalseDirectories.KIND)) {
        findings.began(kind);
        NodeAddress to = requireNonNull(folder.get().node(random.nextInt(Target.NODES)));
        int sent = FalseDirectories.sendUntil(Instant.now().plus(VOLLEY), folder, to, random);
        findings.count(kind, sent > 0 ? "taken" : "refused");
        findings.ended(kind);
        continue;
      }
      HostileFrames.Volley volley = frames.volley(kind);
      findings.began(kind);
      findings.note("volley of %s to node %d".formatted(kind, volley.node()));
      readsFrom = random.nextInt(4) == 0 ? Instant.now().plus(VOLLEY) : Instant.MIN;
      findings.count(kind, send(volley, VOLLEY) ? "taken" : "link dropped");
      findings.ended(kind);
    }
  }

  /** Sends frames as fast as the link takes them, and returns whether the link stayed up. */
  boolean send(HostileFrames.Volley volley, Duration time) {
    Links links = mesh.links(volley.lane());
    Supplier<byte[]> frames = volley.frames();
    int lossesBefore = losses.get();
    for (Instant end = Instant.now().plus(time); Instant.now().isBefore(end); ) {
      if (links.isCongested(volley.node())) {
        LockSupport.parkNanos(PAUSE_NANOS);
      } else {
        links.send(volley.node(), frames.get());
        links.flush();
      }
    }
    return losses.get() == lossesBefore;
  }

  @Override
  public void close() {
    mesh.close();
  }

  private final class Listener implements Links.Listener {
    private final Lane lane;

    Listener(Lane lane) {
      this.lane = lane;
    }

    @Override
    public void received(int node, byte[] frame) {
      while (Instant.now().isBefore(readsFrom)) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
      try {
        if (lane == Lane.REPLICATION) {
          reconciliations.put(node, HostileReplicationFrames.reconciliationOf(frame));
          catchUp.received(frame);
        }
      } catch (MalformedException _) {
        // It holds the frames of several copies, and a later one will do.
      }
    }

    @Override
    public void lost(int node) {
      losses.incrementAndGet();
    }

    @Override
    public void restored(int node) {}
  }
}
