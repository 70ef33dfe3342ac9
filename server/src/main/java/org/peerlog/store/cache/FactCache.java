package org.peerlog.store.cache;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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

  private final Shard[] shards = new Shard[1 << SHARD_BITS];
  private final AtomicInteger regions = new AtomicInteger();

  public FactCache(long budgetBytes) {
    Arrays.setAll(shards, _ -> new Shard(budgetBytes >> SHARD_BITS));
  }

  /** An empty key space. One that is no longer used ages out. */
  public Region newRegion() {
    return new Region(regions.incrementAndGet());
  }

  /** The heap that its entries take, and the room between them. */
  public long heldBytes() {
    return Arrays.stream(shards).mapToLong(Shard::heldBytes).sum();
  }

  /** One database's keys. */
  public final class Region {
    private final int id;
    private final AtomicLong invalidations = new AtomicLong();

    private Region(int id) {
      this.id = id;
    }

    public @Nullable Cached find(byte[] key) {
      long hash = hash(key, key.length);
      return shard(hash).find(hash, id, key);
    }

    /** To be taken before reading the disk, and shown when keeping what was read. */
    public long ticket() {
      return invalidations.get();
    }

    /** Keeps a value, unless a write may have overtaken the reading of it. */
    public void put(byte[] key, byte[] value, long ticket) {
      long hash = hash(key, key.length);
      shard(hash).put(hash, id, key, value, () -> invalidations.get() == ticket);
    }

    /** Forgets the key that is the first {@code length} bytes of an array. */
    public void invalidate(byte[] key, int length) {
      long hash = hash(key, length);
      invalidations.incrementAndGet();
      shard(hash).remove(hash);
    }

    private Shard shard(long hash) {
      return shards[(int) hash & (shards.length - 1)];
    }

    private long hash(byte[] key, int length) {
      return Hashes.of(id, key, length);
    }
  }
}
