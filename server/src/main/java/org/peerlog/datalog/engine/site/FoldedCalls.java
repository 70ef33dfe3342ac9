package org.peerlog.datalog.engine.site;

import org.peerlog.datalog.engine.evaluation.SubgoalRecord;

/**
 * The calls that one peer has given an attempt in records that {@linkplain SubgoalRecord#isFolded
 * are folded}. If many subgoals share one unlisted call, each of their records repeats its calls.
 * Tables send those once, so they take over when most calls have become repeats.
 *
 * <p>Invariant: such records have no more than a constant times the calls that tables would send.
 */
final class FoldedCalls {
  private static final int FREE_REPEATS = 1024;
  private static final int REPEATS_PER_NEW_CALL = 4;

  private final ReachedSubgoals given;
  private long allowance = FREE_REPEATS;

  FoldedCalls(ReachedSubgoals given) {
    this.given = given;
  }

  /** Counts its calls. Once this has returned false, it always does. */
  boolean admit(SubgoalRecord record) {
    for (record.rewind(); allowance >= 0 && record.nextCall(); ) {
      allowance += given.add(record.callee(), record.binding()) ? REPEATS_PER_NEW_CALL : -1;
    }
    return allowance >= 0;
  }
}
