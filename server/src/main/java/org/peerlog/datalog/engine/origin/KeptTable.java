package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.kept.DiskReads;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.Likeness;
import org.peerlog.datalog.engine.kept.Tenure;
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
  private final Tenure tenureOfNight;
  private final DiskReads reads;
  final KeptAllowance allowance;
  final boolean hasMinutes;

  /** The keys of records that were not confirmed, which are replaced whatever the allowance. */
  private final LongSet outdated = new LongOpenHashSet(0);

  /** The peers that no longer give a record which was kept. */
  private final IntSet withheld = new IntOpenHashSet(0);

  /** Null unless its shape differs from another by one column. */
  private final @Nullable Likeness likeness;

  /** A key with these bits flipped is that of a record of this very shape. */
  private final long ownBits;

  /** By giver, its value for that column, or an empty row if none is known. */
  private final Int2ObjectMap<Row> values = new Int2ObjectOpenHashMap<>(0);

  private final ByteWriter made = new ByteWriter(0);

  /**
   * @param mayTradeWorkForWait see {@link PullPolicy#mayTradeWorkForWait}
   */
  KeptTable(
      KeptStore store,
      int asker,
      WalkShape shape,
      boolean hasMinutes,
      int nodes,
      BooleanSupplier mayTradeWorkForWait) {
    this.store = store;
    this.asker = asker;
    this.hasMinutes = hasMinutes;
    tenureOfNight = store.tenureOfNight(shape);
    reads = new DiskReads(/* mayWait= */ hasMinutes);
    reads.allowBlocks(nodes); // Each node is a visit that may be spared.
    // These are a night's walks, whatever their deadlines, and they gain by their bytes.
    boolean isBulk = hasMinutes || store.likenessOf(shape) != null;
    allowance = new KeptAllowance(nodes, () -> isBulk || mayTradeWorkForWait.getAsBoolean());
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

  /** Whether it will find or keep any more records. */
  boolean isOpen() {
    return allowance.hasMore();
  }

  boolean mayHave(long key) {
    return store.mayHave(key) || (likeness != null && store.mayHave(key ^ ownBits));
  }

  @Nullable KeptRecord find(long key, int peer, Row binding) {
    if (!isOpen()) {
      return null;
    }
    byte[] bytes = store.find(key ^ ownBits, binding.length(), reads);
    if (bytes == null && make(key, binding, valueOf(peer))) {
      bytes = made.toArray();
    }
    if (bytes == null) {
      return null;
    }
    allowance.spend();
    return new KeptRecord(key, peer, binding, bytes);
  }

  /** Its giver has not confirmed it, and it is to be called. */
  void refused(KeptRecord record) {
    if (!hasMinutes) {
      outdated.add(record.key);
    }
  }

  /** False if {@link #given} would do nothing with that entry. */
  boolean heeds(RecordEntry entry) {
    return isOpen() || !outdated.isEmpty() || !entry.has(RecordEntry.MAY_KEEP);
  }

  /**
   * Takes what a peer has given when it was asked for both parts of a subgoal.
   *
   * @param walkSize how many subgoals the walk has met
   */
  void given(int peer, Row subgoal, RecordEntry entry, int walkSize) {
    long key = keyOf(subgoal);
    if (entry.has(RecordEntry.MAY_KEEP)) {
      boolean isOutdated = outdated.remove(key);
      if (isOutdated) {
        store.forget(key ^ ownBits); // Or a night would still guess at its former callees.
      }
      if (isOutdated || isOpen()) {
        allowance.spend();
        boolean isNight = hasMinutes && walkSize > NIGHT_RECORDS;
        keep(key, peer, entry.record(), isNight ? tenureOfNight : Tenure.DAY);
      }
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

  private void keep(long key, int peer, Row record, Tenure tenure) {
    if (likeness != null
        && likeness.valueIn(record) instanceof Row value
        && make(key, Row.EMPTY, value)
        && made.asRow().equals(record)) {
      store.forget(key ^ ownBits);
      if (!value.equals(valueOf(peer))) {
        values.put(peer, value.copy());
        store.keep(asker, tenure, keyOfValue(peer), peer, value, reads);
      }
    } else {
      store.keep(asker, tenure, key ^ ownBits, peer, record, reads);
    }
  }

  /** Writes the binding, and then the other shape's record with that value. */
  private boolean make(long key, Row binding, Row value) {
    made.clear();
    return likeness != null
        && value.length() > 0
        && store.find(key, 0, reads) instanceof byte[] other
        && likeness.writeWith(new Row(other, 0, other.length), value, made.putRaw(binding));
  }

  private Row valueOf(int peer) {
    return likeness == null
        ? Row.EMPTY
        : values.computeIfAbsent(
            peer,
            _ ->
                store.find(keyOfValue(peer), 0, reads) instanceof byte[] value
                    ? new Row(value, 0, value.length)
                    : Row.EMPTY);
  }

  private long keyOfValue(int peer) {
    return HashCommon.murmurHash3(ownBits + peer);
  }
}
