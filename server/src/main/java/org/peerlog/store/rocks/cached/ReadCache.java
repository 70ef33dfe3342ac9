package org.peerlog.store.rocks.cached;

import java.util.List;
import java.util.Map;
import org.peerlog.store.rocks.facts.StoredIndex;

/** All the caches of one database, in the order in which a read tries them. */
public record ReadCache(HashIndexBuilder indexBuilder, BucketCache buckets, ScanCache scans) {
  /**
   * To be called before any read, and then once new rules are on disk and before they are shown.
   *
   * @param version the last that the database has
   */
  public void ruled(List<StoredIndex> indexes, long version) {
    indexBuilder.ruled(indexes, version);
    scans.ruled(indexes, version);
  }

  /**
   * To be called once events are on disk, and before their versions are shown.
   *
   * @param slots for each index, an event of each slot that was written, in order
   * @param version the last of those that wrote them
   */
  public void written(Map<StoredIndex, List<byte[]>> slots, long version) {
    indexBuilder.written(slots, version);
    slots.forEach(buckets::written);
    scans.written(slots, version);
  }

  /** To be called once the database is closed. */
  public void close() {
    indexBuilder.close();
  }
}
