package org.peerlog.datalog.engine.evaluation;

import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Row;

/**
 * The next few subgoals of a walk. All that their records need is fetched from main memory
 * together, so that the waits overlap. That changes no result.
 */
public final class RecordGroup {
  private final Snapshot[] snapshots;
  private final long[] hashes;
  private final int[] valueHashes;
  private int count;

  /**
   * @param size at most {@link Workspace#PREFETCH_GROUP}
   */
  public RecordGroup(int size) {
    snapshots = new Snapshot[size];
    hashes = new long[size];
    valueHashes = new int[size];
  }

  public void add(RecordFinder finder, int wanted, Row binding) {
    snapshots[count] = finder.peer.snapshot;
    hashes[count] = finder.hash(wanted, binding);
    valueHashes[count++] = KeyHashes.ofFirstValue(binding);
  }

  /** As {@link RecordFinder#hash}. */
  public long hash(int place) {
    return hashes[place];
  }

  /** Fetches the records, what will confirm them, and the facts for those that the cache lacks. */
  public void prefetch(Workspace workspace) {
    ExpansionCache cache = workspace.cache;
    long loaded = cache.prefetchBuckets(hashes, count);
    for (int i = 0; i < count; i++) {
      loaded += snapshots[i].prefetchChanges(valueHashes[i]);
    }
    long[] addresses = workspace.addresses;
    int misses = 0;
    for (int i = 0; i < count; i++) {
      addresses[i] = cache.addressOf(hashes[i]);
      if (addresses[i] < 0) {
        snapshots[misses] = snapshots[i];
        valueHashes[misses++] = valueHashes[i];
      }
    }
    loaded += cache.prefetchEntries(addresses, count);
    for (int step = 0; step < 2; step++) {
      for (int i = 0; i < misses; i++) {
        loaded += snapshots[i].prefetch(valueHashes[i], /* isSecondStep= */ step == 1);
      }
    }
    workspace.prefetched = loaded;
  }
}
