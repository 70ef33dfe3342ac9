package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.value.Row;

/**
 * One attempt's way into the {@link KeptStore}: the records that its asker has for its shape.
 *
 * <p>Invariant: it keeps only what a giver has said may be kept, and erases a giver's records once
 * that is seen to have changed.
 */
final class KeptTable {
  /** A walk with fewer records is no night, however much time it has. */
  private static final int NIGHT_RECORDS = 4096;

  private final KeptStore store;
  private final int asker;
  private final long seed;
  private final boolean hasMinutes;

  /** The peers that no longer give a record which was kept. */
  private final IntSet withheld = new IntOpenHashSet(0);

  KeptTable(KeptStore store, int asker, WalkShape shape, boolean hasMinutes) {
    this.store = store;
    this.asker = asker;
    this.hasMinutes = hasMinutes;
    seed = store.seedOf(asker, shape);
  }

  /**
   * @param subgoal as {@link RecordEntry#subgoal}
   */
  long keyOf(Row subgoal) {
    return subgoal.hash(seed);
  }

  boolean mayHave(long key) {
    return store.mayHave(key);
  }

  @Nullable KeptRecord find(long key, int peer, Row binding) {
    byte[] bytes = store.find(key, binding.length());
    return bytes == null ? null : new KeptRecord(key, peer, binding, bytes);
  }

  /**
   * Takes what a peer has given when it was asked for both parts of a subgoal.
   *
   * @param walkSize how many subgoals the walk has met
   */
  void given(int peer, Row subgoal, RecordEntry entry, int walkSize) {
    long key = keyOf(subgoal);
    if (entry.has(RecordEntry.MAY_KEEP)) {
      store.keep(asker, hasMinutes && walkSize > NIGHT_RECORDS, key, peer, entry.record());
    } else if (!entry.has(RecordEntry.FAILED) && store.mayHave(key)) {
      store.forget(key);
      withheld.add(peer);
      if (entry.has(RecordEntry.REFUSED) || entry.flags() == WalkSubgoals.BOTH) {
        denied(peer);
      }
    }
  }

  /** That peer has denied a call. If it was of another relation, its records may stay. */
  void denied(int peer) {
    if (withheld.remove(peer)) {
      store.erase(asker, peer);
    }
  }

  void forget(KeptRecord record) {
    store.forget(record.key);
  }
}
