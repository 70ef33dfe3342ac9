package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.kept.DiskReads;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.Tenure;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/**
 * The twins that one asker's long walks have left. The list is one more record among those that it
 * keeps, so the next night begins where their tokens are, on any worker and after a restart.
 *
 * <p>Invariant: it only ranks two copies, so its loss or damage costs only time.
 */
final class LeftTwins {
  private final @Nullable KeptStore store;
  private final int asker;
  private final long key;

  /** As of the query's start, and its own moves since. */
  final IntSet nodes;

  LeftTwins(@Nullable KeptStore store, int asker) {
    this.store = store;
    this.asker = asker;
    key = HashCommon.murmurHash3((long) ~asker);
    nodes = read();
  }

  void move(int from, int to) {
    nodes.add(from);
    nodes.remove(to);
    if (store != null) {
      IntSet latest = read(); // Another query may have left others.
      latest.add(from);
      latest.remove(to);
      var record = new ByteWriter(0);
      latest.forEach(record::putVarint);
      store.keep(asker, Tenure.NIGHT, key, asker, record.asRow(), new DiskReads(true));
    }
  }

  private IntSet read() {
    IntSet kept = new IntAVLTreeSet();
    if (store != null && store.find(key, 0, new DiskReads(true)) instanceof byte[] record) {
      try {
        for (var in = new ByteReader(record); in.remaining() > 0; ) {
          kept.add(in.getInt());
        }
      } catch (MalformedException _) {
        kept.clear();
      }
    }
    return kept;
  }
}
