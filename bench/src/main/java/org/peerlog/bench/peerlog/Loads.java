package org.peerlog.bench.peerlog;

import java.util.List;
import org.peerlog.keelworks.Writes;

/**
 * The versions at which a peer's load and then each of its syncs ended. With them, a version and a
 * count of {@link Writes} determine each other.
 *
 * @param versions in order; none if it is not loaded
 */
record Loads(List<Long> versions) {
  int syncs() {
    return versions.size() - 1;
  }

  /** Negative for a version from before the load. */
  int takenAt(long version) {
    long syncs = versions.stream().skip(1).filter(each -> each <= version).count();
    return (int) (syncs * Writes.SYNC + version - versions.getFirst() - syncs);
  }

  long versionAfter(int taken) {
    return versions.getFirst() + taken / Writes.SYNC + taken % Writes.SYNC;
  }
}
