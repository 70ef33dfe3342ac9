package org.peerlog.engine.evaluation;

import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Row;

/** What all the evaluations of one worker share. Confined to that worker. */
public final class Workspace {
  /** The most subgoals whose expansions are fetched together. */
  public static final int PREFETCH_GROUP = 32;

  private static final int KEPT_BYTES = 64 << 10;

  final ExpansionCache cache;

  /** A cache entry that is being read or written. */
  final ByteWriter entry = new ByteWriter(256);

  /** That of the expansion being made, if one is. */
  @Nullable Usage usage;

  final ByteReader entryReader = new ByteReader(entry.array());
  final Row view = new Row();
  final Expansion expansion = new Expansion();

  private final byte[] joinedBytes = new byte[512];
  private final Row joined = new Row();
  private final long[] expected = new long[PREFETCH_GROUP];
  private int expectedCount;
  private ByteWriter effects = new ByteWriter(256);

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads that prefetch.
  private long prefetched;

  public Workspace(ExpansionCache cache) {
    this.cache = cache;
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
      prefetched = cache.prefetch(expected, expectedCount);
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
