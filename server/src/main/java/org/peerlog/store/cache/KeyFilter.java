package org.peerlog.store.cache;

import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter that keeps each key's bits in one word. Safe for any thread. */
public final class KeyFilter {
  private static final int KEYS_PER_WORD = 4;

  private final AtomicLongArray words;

  public KeyFilter(long expectedKeys) {
    words = new AtomicLongArray(Math.clamp(expectedKeys / KEYS_PER_WORD, 64, 1 << 26));
  }

  /** Adds the first {@code length} bytes of an array. */
  public void add(byte[] key, int length) {
    long hash = Hashes.of(0, key, length);
    words.getAndAccumulate(word(hash), bits(hash), (word, bits) -> word | bits);
  }

  public boolean mayContain(byte[] key) {
    long hash = Hashes.of(0, key, key.length);
    return (~words.get(word(hash)) & bits(hash)) == 0;
  }

  private int word(long hash) {
    return (int) (((hash >>> 32) * words.length()) >>> 32);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
