package org.peerlog.datalog.engine.path;

import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.path.MappingStep.Probe;

/**
 * The probes that wait at one node. The deepest goes first, and the shallowest makes room. So a
 * supplier that is sent more than it can follow only thins the starts, and cuts no loop.
 */
final class ProbeQueue {
  private final NavigableMap<Integer, SequencedSet<Probe>> byDepth = new TreeMap<>();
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
    if (byDepth.computeIfAbsent(probe.depth(), _ -> new LinkedHashSet<>()).add(probe)
        && ++size > capacity) {
      var _ = removeAt(byDepth.firstKey());
      return false;
    }
    return true;
  }

  @Nullable Probe poll() {
    return isEmpty() ? null : removeAt(byDepth.lastKey());
  }

  private Probe removeAt(int depth) {
    SequencedSet<Probe> some = byDepth.getOrDefault(depth, new LinkedHashSet<>(0));
    Probe first = some.removeFirst();
    if (some.isEmpty()) {
      byDepth.remove(depth);
    }
    size--;
    return first;
  }
}
