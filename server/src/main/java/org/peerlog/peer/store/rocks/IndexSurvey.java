package org.peerlog.peer.store.rocks;

import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;

/**
 * What one look at a whole index has shown. Rules test each part against lists that are short or
 * empty, such as a member's outside suppliers, and nearly all those lookups find nothing.
 */
final class IndexSurvey {
  private static final int BITS_PER_FACT = 32;
  private static final int MOST_WORDS = 128;

  /** It holds at any other version for the keys that are unchanged between the two. */
  final long version;

  final boolean isEmpty;
  final boolean hasFacts;

  /** Of a read that gave a fact; or of the whole relation, if there was none. */
  final int keyHashOfSample;

  /** Has two bits of one word set for each leading value; or all, if they are too many. */
  private final long[] filter;

  /**
   * @param first of a read with no key
   */
  IndexSurvey(Index index, Page first, long version) {
    this.version = version;
    isEmpty = first.rows() == 0 && first.rest() == null;
    hasFacts = first.rows() > 0;
    int arity = index.columns().size();
    Value[] sample =
        hasFacts && arity > 0
            ? new Value[] {first.cells()[index.columns().getFirst()]}
            : Value.NONE;
    keyHashOfSample = Snapshot.keyHash(index, sample);
    if (first.rest() != null || arity == 0) {
      filter = new long[] {-1};
      return;
    }
    filter =
        new long
            [Integer.highestOneBit(
                Math.clamp(first.rows() * (long) BITS_PER_FACT / Long.SIZE, 1, MOST_WORDS))];
    for (int row = 0; row < first.rows(); row++) {
      int hash = KeyHashes.ofValue(first.cells()[row * arity + index.columns().getFirst()]);
      filter[hash & (filter.length - 1)] |= bitsOf(hash);
    }
  }

  /** True only if no fact was led by the value with that hash. */
  boolean lacks(int valueHash) {
    return (~filter[valueHash & (filter.length - 1)] & bitsOf(valueHash)) != 0;
  }

  private static long bitsOf(int hash) {
    return 1L << (hash >>> 26) | 1L << (hash >>> 20);
  }
}
