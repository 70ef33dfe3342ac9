package org.peerlog.store.cache;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Maps short byte strings to byte strings, for all the stores of a node, within one budget. A hit
 * takes no lock and writes no shared memory.
 *
 * <p>Invariant: once {@link Region#invalidate} has returned, no value is found that was read from
 * the disk before it was called. A writer changes the disk, invalidates, and only then shows the
 * new version, so a reader of that version never meets an older value.
 */
public final class FactCache {
  private static final int SHARD_BITS = 4;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Shard[] shards = new Shard[1 << SHARD_BITS];
  private final AtomicInteger regions = new AtomicInteger();

  public FactCache(long budgetBytes) {
    Arrays.setAll(shards, _ -> new Shard(budgetBytes >> SHARD_BITS));
  }

  /** An empty key space. One that is no longer used ages out. */
  public Region newRegion() {
    return new Region(regions.incrementAndGet());
  }

  /** One database's keys. */
  public final class Region {
    private final int id;

    private Region(int id) {
      this.id = id;
    }

    public @Nullable Cached find(byte[] key) {
      long hash = hash(key, key.length);
      return shard(hash).find(hash, id, key);
    }

    /** Reads a value, and keeps it unless it is null or a write may have overtaken the read. */
    public byte @Nullable [] fill(byte[] key, Supplier<byte @Nullable []> read) {
      long hash = hash(key, key.length);
      Shard shard = shard(hash);
      long invalidations = shard.invalidations();
      byte[] value = read.get();
      if (value != null) {
        shard.put(hash, id, key, value, invalidations);
      }
      return value;
    }

    /** Forgets the key that is the first {@code length} bytes of an array. */
    public void invalidate(byte[] key, int length) {
      long hash = hash(key, length);
      shard(hash).invalidate(hash);
    }

    private Shard shard(long hash) {
      return shards[(int) hash & (shards.length - 1)];
    }

    private long hash(byte[] key, int length) {
      long hash = HashCommon.mix((long) id << 32 | length);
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
}
