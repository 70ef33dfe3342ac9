package org.peerlog.replication;

import java.util.List;

/**
 * What a node remembers of its copy outside the data folder, so that it outlives a lost disk.
 *
 * @param firstKey see {@link Machine#firstKey}
 * @param others every other machine that may be serving the peer, as far as this one knows
 * @param settledAtMillis a placement under which no former copy could still be serving, or 0
 */
public record CopyRecord(
    String firstKey, Standing standing, List<Machine> others, long settledAtMillis) {
  public CopyRecord {
    others = List.copyOf(others);
  }

  public CopyRecord with(Standing newStanding) {
    return new CopyRecord(firstKey, newStanding, others, settledAtMillis);
  }
}
