package org.peerlog.datalog.engine.evaluation;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The fuel that one attempt has spent at one peer on folding unlisted subgoals into records. One
 * that many subgoals share is run again for each, where tables run it once.
 *
 * <p>Invariant: folding stops before it has cost more than a constant times what tables would.
 */
final class FoldedWork {
  private static final long FREE_FUEL = 32_768;
  private static final int REPEATS_PER_NEW_FUEL = 2;

  /** Each record may repeat about as much as the tables would spend on its subgoal. */
  private static final int FUEL_PER_RECORD = 32;

  /** Beyond so many, each further subgoal counts as a repeat. */
  private static final int MOST_SUBGOALS = 1 << 18;

  private static final int SUBGOAL_BYTES = 32;

  private final long seed;
  private final MemoryAccount memory;
  private final LongSet seen = new LongOpenHashSet(0);
  private long allowance = FREE_FUEL;
  private boolean isStopped;

  FoldedWork(long seed, MemoryAccount memory) {
    this.seed = seed;
    this.memory = memory;
  }

  boolean mayGoOn() {
    return !isStopped;
  }

  void stop() {
    isStopped = true;
  }

  void countRecord() {
    allowance += FUEL_PER_RECORD;
  }

  void countFolded(Value[] binding, int fuel) {
    if (seen.size() < MOST_SUBGOALS && seen.add(Row.of(binding).hash(seed))) {
      memory.reserve(SUBGOAL_BYTES);
      allowance += (long) REPEATS_PER_NEW_FUEL * fuel;
    } else {
      allowance -= fuel;
      isStopped |= allowance < 0;
    }
  }
}
