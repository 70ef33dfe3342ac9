package org.peerlog.bench.drive;

import org.peerlog.bench.check.Digest;
import org.peerlog.bench.report.Outcome;
import org.peerlog.bench.report.Work;

/** What a system said to one question. */
public sealed interface Reply {
  /**
   * @param taken for each peer, the writes that the answer rests on, or {@link #UNLISTED}
   */
  record Complete(Digest digest, int[] taken, Work work) implements Reply {
    public static final int UNLISTED = -1;
  }

  /**
   * A complete audit from a system without snapshots, which may see any write made while it runs.
   *
   * @param before for each peer, the writes that had been committed when it began
   * @param after for each peer, the writes that had begun when it ended
   */
  record ReadCommitted(long[] rowHashes, int[] before, int[] after) implements Reply {}

  /** Busy, incomplete or failed; {@code why} is the same for misses of the same kind. */
  record Miss(Outcome outcome, String why) implements Reply {}
}
