package org.peerlog.store.rocks.facts;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.cache.Cached;
import org.peerlog.store.cache.FactCache;
import org.peerlog.store.cache.Prefetcher;
import org.peerlog.store.rocks.database.Database;

/**
 * One database's part of the node's {@link FactCache}: a {@link BucketImage} under each bucket's
 * key.
 */
public final class BucketCache {
  private final Database database;
  private final FactCache shared;
  private final FactCache.Region region;
  private final Executor background;

  /** By index id. */
  private final Map<Integer, IndexWarmer> warmers = new ConcurrentHashMap<>();

  public BucketCache(Database database, FactCache shared, Executor background) {
    this.database = database;
    this.shared = shared;
    this.region = shared.newRegion();
    this.background = background;
  }

  public @Nullable Cached find(byte[] key) {
    return region.find(key);
  }

  public void expect(StoredIndex index, byte[] bucket, Prefetcher prefetcher) {
    region.expect(bucket, prefetcher);
    if (index.warmer instanceof IndexWarmer warmer) {
      warmer.expect(bucket, prefetcher);
    }
  }

  /** The image of a bucket that was not found. */
  public byte[] load(StoredIndex index, byte[] bucket) {
    IndexWarmer warmer = index.warmer;
    if (warmer == null) {
      warmer =
          warmers.computeIfAbsent(
              index.id(), _ -> new IndexWarmer(database, index, shared, region, background));
      index.warmer = warmer;
    }
    if (warmer.isAbsent(bucket)) {
      return BucketImage.NO_EVENTS;
    }
    long ticket = region.ticket();
    byte[] image = BucketImage.of(bucket, database.get(bucket), index, BucketImage.ALL_SLOTS);
    region.put(bucket, image, ticket);
    warmer.missed();
    return image;
  }

  /**
   * To be called once events are on disk, and before their versions are shown.
   *
   * @param slots an event of each slot that was written, in order
   */
  public void written(StoredIndex index, List<byte[]> slots) {
    IndexWarmer warmer = warmers.get(index.id());
    if (warmer == null) {
      return; // Nothing of this index is cached, and whatever is read from now on is new enough.
    }
    byte[] previous = {};
    for (byte[] event : slots) {
      int bucketLength = Events.bucketLength(event);
      if (Arrays.mismatch(event, previous) < bucketLength) {
        warmer.created(event, bucketLength);
        region.invalidate(event, bucketLength);
      }
      previous = event;
    }
  }
}
