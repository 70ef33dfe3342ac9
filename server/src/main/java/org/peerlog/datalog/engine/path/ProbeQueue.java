package org.peerlog.datalog.engine.path;

import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.path.MappingStep.Probe;

/**
 * The probes that wait at one node. The deepest goes first, and the shallowest makes room. So a
 * supplier that is sent more than it can follow only thins the starts, and cuts no loop. At each
 * depth the wide ones go first, since a write's are among those.
 */
final class ProbeQueue {
  private final NavigableMap<Integer, SequencedSet<Probe>> byRank = new TreeMap<>();
  private final int capacity;
  private int size;

  ProbeQueue(int capacity) {
    this.capacity = capacity;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns false if some probe had to be dropped. */
  boolean add(Probe probe) {
    if (byRank.computeIfAbsent(rankOf(probe), _ -> new LinkedHashSet<>()).add(probe)
        && ++size > capacity) {
      var _ = removeAt(byRank.firstKey());
      return false;
    }
    return true;
  }

  @Nullable Probe poll() {
    return isEmpty() ? null : removeAt(byRank.lastKey());
  }

  private static int rankOf(Probe probe) {
    return 2 * probe.depth() + (probe.credit() > probe.depth() ? 1 : 0);
  }

  private Probe removeAt(int rank) {
    SequencedSet<Probe> some = byRank.getOrDefault(rank, new LinkedHashSet<>(0));
    Probe first = some.removeFirst();
    if (some.isEmpty()) {
      byRank.remove(rank);
    }
    size--;
    return first;
  }
}
