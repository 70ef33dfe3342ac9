package org.peerlog.store.rocks.facts;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.cache.FactCache;
import org.peerlog.store.cache.KeyFilter;
import org.peerlog.store.cache.Prefetcher;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.database.Keys;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Reads a whole index into the cache, in the background, once it has missed often enough and if it
 * fits in the free room. A bucket costs several times less in a scan than in a point read. The scan
 * also fills a filter, so that keys with no facts need neither the disk nor room in the cache.
 *
 * <p>Invariant: a filter has every bucket of every version shown. Writers add to it from before its
 * scan starts, and it is believed only after its scan has ended.
 */
final class IndexWarmer {
  /** A scan is due after a miss for this many bytes: about one bucket in a hundred. */
  private static final int BYTES_PER_MISS = 4096;

  private static final int FIRST_LOOK_MISSES = 16;

  /** About how much larger facts are in the cache than on disk, at the most. */
  private static final int EXPANSION = 5;

  private static final int LEAST_BUCKET_BYTES = 12;

  /** A write voids the slice that is being read. */
  private static final int SLICE_BUCKETS = 256;

  private final Database database;
  private final StoredIndex index;
  private final FactCache shared;
  private final FactCache.Region region;
  private final Executor background;
  private final AtomicLong misses = new AtomicLong();
  private volatile long @Nullable [] filter;

  /** The filter, once its scan has ended. */
  private volatile long @Nullable [] believed;

  /** Background thread only. A second scan is less likely to pay, and waits for more misses. */
  private long bytesPerMiss = BYTES_PER_MISS;

  IndexWarmer(
      Database database,
      StoredIndex index,
      FactCache shared,
      FactCache.Region region,
      Executor background) {
    this.database = database;
    this.index = index;
    this.shared = shared;
    this.region = region;
    this.background = background;
  }

  void expect(byte[] bucket, Prefetcher prefetcher) {
    long[] known = believed;
    if (known != null) {
      prefetcher.addProbe(known, bucket);
    }
  }

  boolean isAbsent(byte[] bucket) {
    long[] known = believed;
    return known != null && !KeyFilter.mayContain(known, bucket);
  }

  /** The bucket that is the first {@code length} bytes of an event has been written. */
  void created(byte[] event, int length) {
    long[] known = filter;
    if (known != null) {
      KeyFilter.add(known, event, length);
    }
  }

  void missed() {
    long count = misses.incrementAndGet();
    if (count >= FIRST_LOOK_MISSES && Long.bitCount(count) == 1) {
      try {
        background.execute(this::warmIfDue);
      } catch (RejectedExecutionException _) {
        // The node is stopping.
      }
    }
  }

  private void warmIfDue() {
    try {
      long bytes = database.bytesBetween(Keys.space(index.id()), Keys.space(index.id() + 1));
      if (misses.get() * bytesPerMiss >= bytes && EXPANSION * bytes <= shared.freeBytes()) {
        warm(KeyFilter.create(bytes / LEAST_BUCKET_BYTES));
        misses.set(0);
        bytesPerMiss = BYTES_PER_MISS / 16;
      }
    } catch (StoreFailedException _) {
      // It was closed or replaced meanwhile; or it stopped, and its listener has been told.
    }
  }

  private void warm(long[] keys) {
    believed = null;
    filter = keys;
    for (byte[] next = Keys.space(index.id()); next != null; ) {
      if (shared.freeBytes() == 0) {
        filter = null;
        return;
      }
      byte[] from = next;
      long ticket = region.ticket();
      next = database.<byte @Nullable []>iterateOnce(it -> warmSlice(it, from, keys, ticket));
    }
    believed = keys;
  }

  /** Returns where the next slice starts. */
  private byte @Nullable [] warmSlice(RocksIterator iterator, byte[] from, long[] keys, long ticket)
      throws RocksDBException {
    byte[] space = Keys.space(index.id());
    iterator.seek(from);
    for (int buckets = 0; Database.isValid(iterator); buckets++) {
      byte[] key = iterator.key();
      if (!Keys.startsWith(key, space)) {
        break;
      }
      if (buckets == SLICE_BUCKETS) {
        return key;
      }
      int bucketLength = Events.bucketLength(key);
      if (bucketLength < key.length) {
        byte[] pastSpills = Arrays.copyOf(key, bucketLength + 1);
        pastSpills[bucketLength] = Events.SLOTS;
        iterator.seek(pastSpills);
        continue;
      }
      KeyFilter.add(keys, key, key.length);
      if (region.find(key) == null) {
        region.put(
            key, BucketImage.of(key, iterator.value(), index, BucketImage.ALL_SLOTS), ticket);
      }
      iterator.next();
    }
    return null;
  }
}
