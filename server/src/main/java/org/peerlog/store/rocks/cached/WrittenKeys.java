package org.peerlog.store.rocks.cached;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The keys that have been written since a {@link HashIndex}'s version: a Bloom filter, in which all
 * the bits for one leading value are in one word. Safe for any thread.
 */
final class WrittenKeys {
  private static final int KEYS_PER_WORD = 4;

  /** With this many bits set in a word, it says yes to one other key in 200. */
  private static final int FULL_BITS = 16;

  /** And with this many, to one in three. */
  private static final int USELESS_BITS = 48;

  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final long[] words;
  private final AtomicLong bitsSet = new AtomicLong();

  WrittenKeys(long capacity) {
    words = new long[Math.clamp(capacity / KEYS_PER_WORD, 64, 1 << 24)];
  }

  void add(long hash, int index) {
    long bits = bits(hash, index);
    long before = (long) WORDS.getAndBitwiseOr(words, word(hash), bits);
    bitsSet.addAndGet(Long.bitCount(bits & ~before));
  }

  boolean mayContain(long hash, int index) {
    return (~(long) WORDS.getAcquire(words, word(hash)) & bits(hash, index)) == 0;
  }

  boolean isFull() {
    return bitsSet.get() > (long) FULL_BITS * words.length;
  }

  boolean isUseless() {
    return bitsSet.get() > (long) USELESS_BITS * words.length;
  }

  /** For prefetching only. */
  long[] words() {
    return words;
  }

  int word(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bits(long hash, int index) {
    long bits = 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    return Long.rotateLeft(bits, index);
  }
}
