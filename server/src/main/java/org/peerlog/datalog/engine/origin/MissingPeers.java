package org.peerlog.datalog.engine.origin;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.engine.api.Missing;

/**
 * The failures that sites have reported. Their owner charges them to the query's memory.
 *
 * <p>Invariant: however much is reported, each name is kept once for each of its reasons. Only
 * further details are dropped.
 */
final class MissingPeers {
  private static final int MOST_FURTHER_DETAILS = 1000;

  private final Set<Missing> kept = new LinkedHashSet<>();
  private final Set<Missing.Cause> causes = new HashSet<>();
  private long bytes;

  void add(Missing missing) {
    boolean isFirst = causes.add(missing.cause());
    if ((isFirst || kept.size() - causes.size() < MOST_FURTHER_DETAILS) && kept.add(missing)) {
      bytes += missing.memoryBytes();
    }
  }

  long memoryBytes() {
    return bytes;
  }

  boolean isEmpty() {
    return kept.isEmpty();
  }

  List<Missing> toList() {
    return List.copyOf(kept);
  }
}
