package org.peerlog.replication;

import java.util.List;
import java.util.Set;

/**
 * What a node remembers of its copy outside the data folder, so that it outlives a lost disk.
 *
 * @param firstKey see {@link Machine#firstKey}
 * @param others every other machine that may be serving the peer, as far as this one knows
 * @param settledKeys the directory's former holders, when none of them could still be serving
 */
public record CopyRecord(
    String firstKey, Standing standing, List<Machine> others, Set<String> settledKeys) {
  public CopyRecord {
    others = List.copyOf(others);
    settledKeys = Set.copyOf(settledKeys);
  }

  public CopyRecord with(Standing newStanding) {
    return new CopyRecord(firstKey, newStanding, others, settledKeys);
  }
}
