package org.peerlog.peer.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The room that a primary's large frames hold on the links to its replicas. All the copies of a
 * node share a link, which drops everything if it holds too much.
 *
 * <p>Invariant: room is taken in the order of the nodes, so no two primaries wait for each other.
 */
final class WriteWindows {
  private record SentEntry(long version, long bytes) {}

  private static final class Link {
    final SendWindow window;
    final Queue<Long> parts = new ArrayDeque<>();
    final Queue<SentEntry> entries = new ArrayDeque<>();

    /** Taken for a frame that has not been sent yet. */
    long readyBytes;

    boolean isInLine;

    Link(SendWindow window) {
      this.window = window;
    }
  }

  private final ReplicatorHost host;
  private final SortedMap<Integer, Link> byNode = new TreeMap<>();

  WriteWindows(ReplicatorHost host) {
    this.host = host;
  }

  /** Whether the write's next frame may go. If not, the copy is flushed again in its turn. */
  boolean tryTake(LargeWrite write, List<Reconciliation> replicas) {
    if (replicas.size() > 1 && !write.hasMoreParts()) {
      return true; // An entry must not wait for the slower of two replicas.
    }
    for (int node : replicas.stream().mapToInt(each -> each.partner.node).sorted().toArray()) {
      Link link = byNode.computeIfAbsent(node, _ -> new Link(host.openWindow(node)));
      if (link.readyBytes == 0) {
        link.isInLine = !link.window.tryTake(write.nextBytes());
        if (link.isInLine) {
          return false;
        }
        link.readyBytes = write.nextBytes();
      }
    }
    return true;
  }

  boolean awaitsRoomTo(int node) {
    return byNode.get(node) instanceof Link link && link.isInLine;
  }

  void sent(ReplicationMessage message) {
    for (Link link : byNode.values()) {
      if (message instanceof ReplicationMessage.NextPart next) {
        long bytes = Math.min(link.readyBytes, next.part().payload().length);
        link.window.release(link.readyBytes - bytes);
        link.parts.add(bytes);
        link.readyBytes = 0;
      } else if (link.readyBytes > 0 && message instanceof ReplicationMessage.Entries frame) {
        link.entries.add(new SentEntry(frame.entries().getLast().version(), link.readyBytes));
        link.readyBytes = 0;
      }
    }
  }

  void partTaken(int node) {
    if (byNode.get(node) instanceof Link link) {
      link.window.release(link.parts.remove());
    }
  }

  void confirmed(int node, long version) {
    if (byNode.get(node) instanceof Link link) {
      while (!link.entries.isEmpty() && link.entries.element().version <= version) {
        link.window.release(link.entries.remove().bytes);
      }
    }
  }

  void close(int node) {
    if (byNode.remove(node) instanceof Link link) {
      link.window.close();
    }
  }
}
