package org.peerlog.store.cache;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A 64-bit hash of a short key, eight bytes at a time. It is never saved. */
public final class Hashes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Hashes() {}

  /** Of the first {@code length} bytes. */
  public static long of(int seed, byte[] key, int length) {
    long hash = HashCommon.mix((long) seed << 32 | length);
    if (length < Long.BYTES) {
      for (int i = 0; i < length; i++) {
        hash = HashCommon.mix(hash ^ key[i]);
      }
    } else {
      int last = length - Long.BYTES;
      for (int i = 0; i < last; i += Long.BYTES) {
        hash = HashCommon.mix(hash ^ (long) LONGS.get(key, i));
      }
      hash ^= (long) LONGS.get(key, last);
    }
    return HashCommon.murmurHash3(hash);
  }
}
