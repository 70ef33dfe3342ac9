package org.peerlog.engine.origin;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.directory.Directory;
import org.peerlog.engine.api.Missing;
import org.peerlog.value.Value;

/**
 * What the sites of one attempt have reported as missing, in bounded memory.
 *
 * <p>Invariant: however much is reported, each member of the directory is named once for each of
 * its reasons. Only further details, and further names that are nobody's, are dropped.
 */
final class MissingPeers {
  static final int MOST_KEPT = 1000;

  private final Set<Missing> kept = new LinkedHashSet<>();
  private final Set<Cause> membersNamed = new HashSet<>();
  private long bytes;

  private record Cause(String peer, Missing.Reason reason) {}

  void add(Missing missing, Directory directory) {
    boolean isFirstOfMember =
        directory.peer(Value.of(missing.peer())) != null
            && membersNamed.add(new Cause(missing.peer(), missing.reason()));
    if ((isFirstOfMember || kept.size() < MOST_KEPT) && kept.add(missing)) {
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
