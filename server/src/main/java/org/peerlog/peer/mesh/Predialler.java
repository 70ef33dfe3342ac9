package org.peerlog.peer.mesh;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.socket.IoThread;

/**
 * Dials every other node, a few at a time and in random order, on the handshaker's thread. Rounds
 * repeat, ever more seldom, until none is left out: when many nodes start at once, both ends' dials
 * may fail, and no query should be the one to try again.
 */
final class Predialler {
  private static final long GAP_NANOS = Duration.ofMillis(20).toNanos();

  private static final long SHORTEST_REST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(30).toNanos();

  /**
   * A dial takes over three round trips, so at 40 ms this many are needed to keep up with the gap.
   * Handshakes that are slower than that, here or there, slow the round down.
   */
  private static final int AT_ONCE = 8;

  private final NodeFolder folder;
  private final LaneLinks lane;
  private final IoThread thread;
  private final List<NodeAddress> remaining = new ArrayList<>();
  private final List<Link> underWay = new ArrayList<>();
  private boolean running;
  private boolean resting;
  private long restNanos;

  Predialler(NodeFolder folder, LaneLinks lane, IoThread thread) {
    this.folder = folder;
    this.lane = lane;
    this.thread = thread;
  }

  /** From any thread. */
  void beginRound() {
    thread.execute(
        () -> {
          restNanos = SHORTEST_REST_NANOS;
          dialTheUnlinked();
        });
  }

  private void dialTheUnlinked() {
    remaining.clear();
    remaining.addAll(folder.get().nodes());
    remaining.removeIf(node -> node.id() == folder.id() || !isUnlinked(lane.link(node.id())));
    Collections.shuffle(remaining);
    if (!running && !remaining.isEmpty()) {
      step();
    }
  }

  private void step() {
    underWay.removeIf(link -> !link.isDialling());
    while (underWay.size() < AT_ONCE && !remaining.isEmpty()) {
      Link link = lane.link(remaining.removeLast().id());
      if (isUnlinked(link)) {
        link.predial();
        underWay.add(link);
        break;
      }
    }
    running = !remaining.isEmpty();
    if (running) {
      thread.after(GAP_NANOS, this::step);
    } else if (!resting) {
      rest();
    }
  }

  private void rest() {
    resting = true;
    thread.after(
        restNanos,
        () -> {
          resting = false;
          dialTheUnlinked();
        });
    restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
  }

  /** A link that is down redials by itself. */
  private static boolean isUnlinked(Link link) {
    return !link.isUp() && !link.isDown();
  }
}
