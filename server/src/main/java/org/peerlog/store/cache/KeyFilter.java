package org.peerlog.store.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A Bloom filter that keeps each key's bits in one word. Safe for any thread. It is a bare array,
 * since a probe's cost is the pointers followed to reach it.
 */
public final class KeyFilter {
  private static final int KEYS_PER_WORD = 4;
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  private KeyFilter() {}

  public static long[] create(long expectedKeys) {
    return new long[Math.clamp(expectedKeys / KEYS_PER_WORD, 64, 1 << 26)];
  }

  /** Adds the first {@code length} bytes of an array. */
  public static void add(long[] filter, byte[] key, int length) {
    long hash = hash(key, length);
    WORDS.getAndBitwiseOr(filter, word(filter, hash), bits(hash));
  }

  public static boolean mayContain(long[] filter, byte[] key) {
    long hash = hash(key, key.length);
    return (~(long) WORDS.getVolatile(filter, word(filter, hash)) & bits(hash)) == 0;
  }

  static long hash(byte[] key, int length) {
    return Hashes.of(0, key, length);
  }

  static int word(long[] filter, long hash) {
    return (int) (((hash >>> 32) * filter.length) >>> 32);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
