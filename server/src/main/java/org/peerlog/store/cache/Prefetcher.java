package org.peerlog.store.cache;

/**
 * Touches the memory that finding some keys will need, in loops whose loads do not wait for one
 * another.
 */
public final class Prefetcher {
  private static final int CAPACITY = 128;

  private final Shard[] shards = new Shard[CAPACITY];
  private final long[] hashes = new long[CAPACITY];
  private final long[][] filters = new long[CAPACITY][];
  private final long[] filterHashes = new long[CAPACITY];
  private int keys;
  private int probes;

  @SuppressWarnings("UnusedVariable") // Loads whose results go nowhere would be optimized away.
  private long touched;

  void add(Shard shard, long hash) {
    if (keys < CAPACITY) {
      shards[keys] = shard;
      hashes[keys++] = hash;
    }
  }

  public void addProbe(long[] filter, byte[] key) {
    if (probes < CAPACITY) {
      filters[probes] = filter;
      filterHashes[probes++] = KeyFilter.hash(key, key.length);
    }
  }

  public void run() {
    long sum = 0;
    for (int i = 0; i < keys; i++) {
      sum += shards[i].touchPointers(hashes[i]);
    }
    for (int i = 0; i < probes; i++) {
      sum += filters[i][KeyFilter.word(filters[i], filterHashes[i])];
    }
    for (int i = 0; i < keys; i++) {
      hashes[i] = shards[i].pointerTo(hashes[i]);
    }
    for (int i = 0; i < keys; i++) {
      sum += shards[i].touchEntry(hashes[i]);
    }
    touched = sum;
    keys = 0;
    probes = 0;
  }
}
