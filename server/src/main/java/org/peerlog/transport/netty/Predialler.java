package org.peerlog.transport.netty;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.peerlog.config.NodeFolder;
import org.peerlog.directory.NodeAddress;

/**
 * Dials every other node once, a few at a time and in random order, on the lobby's thread. A node
 * that is not up needs no second try: it will dial us when it starts.
 */
final class Predialler {
  private static final long GAP_NANOS = Duration.ofMillis(20).toNanos();

  /** Slow handshakes, here or there, then slow the round down. */
  private static final int AT_ONCE = 2;

  private final NodeFolder folder;
  private final LaneLinks lane;
  private final IoThread thread;
  private final List<NodeAddress> remaining = new ArrayList<>();
  private final List<Link> underWay = new ArrayList<>();
  private boolean running;

  Predialler(NodeFolder folder, LaneLinks lane, IoThread thread) {
    this.folder = folder;
    this.lane = lane;
    this.thread = thread;
  }

  /** From any thread. */
  void beginRound() {
    thread.execute(
        () -> {
          remaining.clear();
          remaining.addAll(folder.get().nodes());
          remaining.removeIf(node -> node.id() == folder.id());
          Collections.shuffle(remaining);
          if (!running) {
            running = true;
            step();
          }
        });
  }

  private void step() {
    underWay.removeIf(link -> !link.isDialling());
    while (underWay.size() < AT_ONCE && !remaining.isEmpty()) {
      Link link = lane.link(remaining.removeLast().id());
      if (!link.isUp() && !link.isDown()) {
        link.predial();
        underWay.add(link);
        break;
      }
    }
    running = !remaining.isEmpty();
    if (running) {
      thread.after(GAP_NANOS, this::step);
    }
  }
}
