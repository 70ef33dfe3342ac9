package org.peerlog.store.rocks.cached;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.peerlog.store.cache.Cached;
import org.peerlog.store.cache.FactCache;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.facts.BucketImage;
import org.peerlog.store.rocks.facts.Events;
import org.peerlog.store.rocks.facts.StoredIndex;

/**
 * The buckets that were read lately, each as a {@link BucketImage} in the node's {@link FactCache}.
 * It serves what no {@link HashIndex} can: indexes that are seldom read, and keys that have
 * changed.
 */
public final class BucketCache {
  /** An image also serves this many versions before its first reader's, for slower queries. */
  private static final int HISTORY_VERSIONS = 256;

  private final Database database;
  private final FactCache.Region region;
  private final HashIndexBuilder indexBuilder;

  /** Their ids. */
  private final Set<Integer> indexesRead = ConcurrentHashMap.newKeySet();

  BucketCache(Database database, FactCache shared, HashIndexBuilder indexBuilder) {
    this.database = database;
    this.region = shared.newRegion();
    this.indexBuilder = indexBuilder;
  }

  public Cached image(StoredIndex index, byte[] bucket, long version) {
    Cached hit = region.find(bucket);
    return hit != null ? hit : load(index, bucket, version);
  }

  private Cached load(StoredIndex index, byte[] bucket, long version) {
    indexesRead.add(index.id());
    long ticket = region.ticket();
    long floor = Math.max(0, version - HISTORY_VERSIONS);
    byte[] image =
        BucketImage.of(bucket, database.get(bucket), index, BucketImage.ALL_SLOTS, floor);
    region.put(bucket, image, ticket);
    indexBuilder.missed(index);
    return new Cached(image, 0);
  }

  /** See {@link ReadCache#written}. */
  void written(StoredIndex index, List<byte[]> slots) {
    if (!indexesRead.contains(index.id())) {
      return; // Nothing of this index is cached, and whatever is read from now on is new enough.
    }
    byte[] previous = {};
    for (byte[] event : slots) {
      int bucketLength = Events.bucketLength(event);
      if (Arrays.mismatch(event, previous) < bucketLength) {
        region.invalidate(event, bucketLength);
      }
      previous = event;
    }
  }
}
