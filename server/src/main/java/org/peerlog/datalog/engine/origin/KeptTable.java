package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.Likeness;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * One attempt's way into the {@link KeptStore}: the records that its asker has for its shape.
 *
 * <p>Invariant: it keeps only what a giver has said may be kept, and erases a giver's records once
 * that is seen to have changed.
 *
 * <p>If its shape differs from another by one column, it makes its records from the other's, and
 * keeps only each giver's value for the column, and the records that can't be made so.
 */
final class KeptTable {
  /** A walk with fewer records is no night, however much time it has. */
  private static final int NIGHT_RECORDS = 4096;

  /** More would leave the processor's cache while the records before them are read. */
  private static final int PREFETCHED_KEYS = 32;

  private final KeptStore store;
  private final int asker;
  private final long seed;
  final boolean hasMinutes;

  /** The peers that no longer give a record which was kept. */
  private final IntSet withheld = new IntOpenHashSet(0);

  /** Null unless its shape differs from another by one column. */
  private final @Nullable Likeness likeness;

  /** A key with these bits flipped is that of a record of this very shape. */
  private final long ownBits;

  /** By giver, its value for that column, or an empty row if none is known. */
  private final Int2ObjectMap<Row> values = new Int2ObjectOpenHashMap<>(0);

  private final ByteWriter made = new ByteWriter(0);

  KeptTable(KeptStore store, int asker, WalkShape shape, boolean hasMinutes) {
    this.store = store;
    this.asker = asker;
    this.hasMinutes = hasMinutes;
    seed = store.seedOf(asker, shape);
    likeness =
        store.likenessOf(shape) instanceof Likeness like && like.column() != Likeness.NO_COLUMN
            ? like
            : null;
    ownBits = likeness == null ? 0 : new ByteWriter(0).putBytes(shape.encode()).asRow().hash(seed);
  }

  /**
   * @param subgoal as {@link RecordEntry#subgoal}
   */
  long keyOf(Row subgoal) {
    return subgoal.hash(seed);
  }

  /** See {@link KeptStore#blockOf}. */
  int blockOf(long key) {
    int own = store.blockOf(key ^ ownBits);
    return own != 0 || likeness == null ? own : store.blockOf(key);
  }

  /** Of each of so many calls, a run of {@link WalkEntry}s. */
  long[] keysOf(WalkEntry calls, int count) {
    long[] keys = new long[count];
    for (int i = 0; calls.next(); i++) {
      keys[i] = keyOf(calls.subgoal());
    }
    return keys;
  }

  /** For each place in turn, before its key is looked up. */
  void prefetchAt(int place, long[] keys) {
    if (place % PREFETCHED_KEYS == 0) {
      int end = Math.min(place + PREFETCHED_KEYS, keys.length);
      store.prefetch(keys, place, end, 0);
      if (likeness != null) {
        store.prefetch(keys, place, end, ownBits);
      }
    }
  }

  boolean mayHave(long key) {
    return store.mayHave(key) || (likeness != null && store.mayHave(key ^ ownBits));
  }

  @Nullable KeptRecord find(long key, int peer, Row binding) {
    byte[] bytes = store.find(key ^ ownBits, binding.length());
    if (bytes == null && make(key, binding, valueOf(peer))) {
      bytes = made.toArray();
    }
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
      keep(key, peer, entry.record(), hasMinutes && walkSize > NIGHT_RECORDS);
    } else if (!entry.has(RecordEntry.FAILED) && mayHave(key)) {
      store.forget(key ^ ownBits);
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
    store.forget(record.key ^ ownBits);
  }

  private void keep(long key, int peer, Row record, boolean isNight) {
    if (likeness != null
        && likeness.valueIn(record) instanceof Row value
        && make(key, Row.EMPTY, value)
        && made.asRow().equals(record)) {
      store.forget(key ^ ownBits);
      if (!value.equals(valueOf(peer))) {
        values.put(peer, value.copy());
        store.keep(asker, isNight, keyOfValue(peer), peer, value);
      }
    } else {
      store.keep(asker, isNight, key ^ ownBits, peer, record);
    }
  }

  /** Writes the binding, and then the other shape's record with that value. */
  private boolean make(long key, Row binding, Row value) {
    made.clear();
    return likeness != null
        && value.length() > 0
        && store.find(key, 0) instanceof byte[] other
        && likeness.writeWith(new Row(other, 0, other.length), value, made.putRaw(binding));
  }

  private Row valueOf(int peer) {
    return likeness == null
        ? Row.EMPTY
        : values.computeIfAbsent(
            peer,
            _ ->
                store.find(keyOfValue(peer), 0) instanceof byte[] value
                    ? new Row(value, 0, value.length)
                    : Row.EMPTY);
  }

  private long keyOfValue(int peer) {
    return HashCommon.murmurHash3(ownBits + peer);
  }
}
