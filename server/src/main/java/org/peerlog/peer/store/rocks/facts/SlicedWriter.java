package org.peerlog.peer.store.rocks.facts;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;

/**
 * Adds the events of one large entry to one atomic write, with only a slice of them in the heap.
 *
 * <p>Invariant: only the first slice to reach a bucket may rewrite it. A rewrite starts from the
 * database, which does not yet have the earlier slices, so it would undo them.
 */
public final class SlicedWriter {
  private static final int HASH_BITS = 24;

  private final Database database;
  private final AtomicWrite batch;
  private final long oldestVersion;
  private final long version;
  private final long sliceBytes;
  private final SplittableRandom random;
  private final long multiplier;

  /** By a hash of the bucket's key. A collision only puts off a rewrite. */
  private final BitSet reached = new BitSet();

  private FactWriter slice;
  private long bytes;

  public SlicedWriter(
      Database database,
      AtomicWrite batch,
      long oldestVersion,
      long version,
      long sliceBytes,
      long seed) {
    this.database = database;
    this.batch = batch;
    this.oldestVersion = oldestVersion;
    this.version = version;
    this.sliceBytes = sliceBytes;
    this.random = new SplittableRandom(seed);
    this.multiplier = random.nextLong() | 1;
    this.slice = new FactWriter(database, oldestVersion, random.nextLong());
  }

  /** Removals must come before additions, or a rewrite could drop an addition as needless. */
  public void add(StoredIndex index, FactRows rows) {
    for (FactRows some : rows.split(index.arity(), sliceBytes)) {
      if (bytes + some.bytesToSave(1) > sliceBytes) {
        flush();
      }
      slice.add(index, some, version);
      bytes += some.bytesToSave(1);
    }
  }

  /** Must follow the last {@link #add}. */
  public void flush() {
    slice.writeTo(batch, this::isFirstToReach);
    slice = new FactWriter(database, oldestVersion, random.nextLong());
    bytes = 0;
  }

  private boolean isFirstToReach(byte[] bucket) {
    long hash = 0;
    for (byte each : bucket) {
      hash = (hash + each) * multiplier;
    }
    int bit = (int) (hash >>> (Long.SIZE - HASH_BITS));
    boolean isFirst = !reached.get(bit);
    reached.set(bit);
    return isFirst;
  }
}
