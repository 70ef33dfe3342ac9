package org.peerlog.store.rocks.cached;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.facts.BucketCache;
import org.peerlog.store.rocks.facts.StoredIndex;

/** All the caches of one database. */
public record ReadCache(BucketCache buckets, ScanCache scans) {
  /** Makes the caches of a database that has just been opened. */
  public interface Factory {
    @Nullable ReadCache open(Database database, long lastVersion);
  }

  /**
   * To be called once events are on disk, and before their versions are shown.
   *
   * @param slots for each index, an event of each slot that was written, in order
   * @param version the last of those that wrote them
   */
  public void written(Map<StoredIndex, List<byte[]>> slots, long version) {
    slots.forEach(buckets::written);
    scans.written(slots, version);
  }
}
