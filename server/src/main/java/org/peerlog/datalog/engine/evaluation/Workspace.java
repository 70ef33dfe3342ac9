package org.peerlog.datalog.engine.evaluation;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** What all the evaluations of one worker share. Confined to that worker. */
public final class Workspace {
  /** The most subgoals whose expansions are fetched together. */
  public static final int PREFETCH_GROUP = 32;

  private static final int KEPT_BYTES = 64 << 10;

  // The first byte of a cache entry.
  static final int EXPANSION = 0;
  static final int RECORD = 1;

  final ExpansionCache cache;

  /** A cache entry that is being read or written. */
  final ByteWriter entry = new ByteWriter(256);

  /** That of the expansion being made, if one is. */
  @Nullable Usage usage;

  final ByteReader entryReader = new ByteReader(entry.array());
  final Row view = new Row();
  final Expansion expansion = new Expansion();
  final SubgoalRecord record = new SubgoalRecord();

  final long[] addresses = new long[PREFETCH_GROUP];

  private final byte[] joinedBytes = new byte[512];
  private final Row joined = new Row();
  private final long[] expected = new long[PREFETCH_GROUP];
  private int expectedCount;
  private int hits;
  private ByteWriter effects = new ByteWriter(256);

  /** Keeps the compiler from dropping the loads that prefetch. */
  long prefetched;

  public Workspace(ExpansionCache cache) {
    this.cache = cache;
  }

  /** For hashing, and secret. */
  public long seed() {
    return cache.seed();
  }

  /**
   * Notes that a subgoal will be expanded soon.
   *
   * @param hash see {@link Evaluator#hash}
   */
  public void expect(long hash) {
    if (hash != Evaluator.NOT_CACHED) {
      expected[expectedCount++] = hash;
    }
  }

  /** Fetches the expected entries from main memory together, which changes no result. */
  public void prefetch() {
    if (expectedCount > 1) {
      prefetched = cache.prefetchBuckets(expected, expectedCount);
      for (int i = 0; i < expectedCount; i++) {
        addresses[i] = cache.addressOf(expected[i]);
      }
      prefetched += cache.prefetchEntries(addresses, expectedCount);
    }
    expectedCount = 0;
  }

  /** Counts fuel against the expansion being made, so that it pauses. False if there is none. */
  public boolean spendInExpansion(int fuel) {
    if (usage != null) {
      usage.fuel += fuel;
    }
    return usage != null;
  }

  /** As {@link Row#concat}, but the result is valid only until the next call. */
  public Row join(Row first, Row second) {
    int length = first.length() + second.length();
    if (length > joinedBytes.length) {
      return first.concat(second);
    }
    System.arraycopy(first.bytes(), first.from(), joinedBytes, 0, first.length());
    System.arraycopy(second.bytes(), second.from(), joinedBytes, first.length(), second.length());
    return joined.wrap(joinedBytes, 0, length);
  }

  /** Adds the hits since the last call to the cache's count, which all workers share. */
  public void publishHits() {
    cache.hits.add(hits);
    hits = 0;
  }

  void countHit() {
    hits++;
  }

  /** The rest of the cache entry with this hash, if there is one that starts with these bytes. */
  @Nullable ByteReader remembered(long hash, byte[] keyStart) {
    entry.clear();
    if (!cache.get(hash, entry)
        || !entryReader.wrap(view.wrap(entry.array(), 0, entry.size())).isAt(keyStart)) {
      return null;
    }
    entryReader.skip(keyStart.length);
    return entryReader;
  }

  ByteWriter newEntry(byte[] keyStart) {
    entry.clear();
    return entry.putRaw(keyStart, 0, keyStart.length);
  }

  ByteWriter emptyEffects() {
    effects.clear();
    return effects;
  }

  /** A buffer that one large expansion has grown is left to that expansion. */
  void dropLargeBuffer() {
    if (effects.array().length > KEPT_BYTES) {
      effects = new ByteWriter(256);
    }
  }
}
