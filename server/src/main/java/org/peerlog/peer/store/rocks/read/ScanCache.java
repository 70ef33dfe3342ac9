package org.peerlog.peer.store.rocks.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.List;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.facts.Scan;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * One copy's way to read RocksDB, through a cache that the node's copies share. It serves what no
 * {@link HashIndex} can: whole relations, keys with many facts, keys that have been written lately,
 * and indexes that are seldom read. Safe for any thread.
 *
 * <p>A cached {@link Scan} serves its own versions, and any other at which the {@link ChangeFeed}
 * says that its key is unchanged. Otherwise it is brought up to date from the feed's last events,
 * since a relation that is rewritten all the time has a long history to read again.
 */
public final class ScanCache {
  /** A scan also serves so many versions before the last, for queries that began before them. */
  private static final int RECENT_VERSIONS = 256;

  /** Reading one bucket again costs about as much as going through so many small writes. */
  private static final int VERSIONS_FOR_A_READ = 16;

  private static final int ENTRY_OVERHEAD = 256;
  private static final int EVENT_OVERHEAD = 24;

  /**
   * @param copy the number of the copy's {@link ScanCache}
   * @param isPast whether it is for a reader of an old version, which must not displace the others
   */
  @SuppressWarnings("ArrayRecordComponent") // It compares their contents.
  record Key(long copy, int prefixLength, byte[] from, boolean isPast) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key that
          && copy == that.copy
          && prefixLength == that.prefixLength
          && isPast == that.isPast
          && Arrays.equals(from, that.from);
    }

    @Override
    public int hashCode() {
      return 31 * Arrays.hashCode(from) + Long.hashCode(copy);
    }
  }

  private final Cache<Key, Scan> scans;
  private final long copy;
  private final Database database;
  private final ChangeFeed feed;
  private final HashIndexes hashIndexes;

  public ScanCache(ReadResources node, Database database, ChangeFeed feed, HashIndexes indexes) {
    this.scans = node.scans();
    this.copy = node.newCopyNumber();
    this.database = database;
    this.feed = feed;
    this.hashIndexes = indexes;
  }

  static Cache<Key, Scan> newSharedCache(long heapBytes) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(heapBytes)
        .weigher(ScanCache::heapBytes)
        .build();
  }

  private static int heapBytes(Key key, Scan scan) {
    long bytes = (long) ENTRY_OVERHEAD + key.from().length;
    bytes += scan.resume() instanceof byte[] resume ? resume.length : 0;
    for (byte[] event : scan.events()) {
      bytes += EVENT_OVERHEAD + event.length;
    }
    return Math.clamp(bytes, 0, Integer.MAX_VALUE);
  }

  /**
   * Gives a page of the facts of one version, as {@link Scan#at} does.
   *
   * @param keyHash that of the lookup which has this prefix
   * @param from the prefix itself, or where an earlier page said to resume
   * @param isOfAQuery only then does a miss count towards a hash index
   */
  public Scan read(
      StoredIndex index,
      int keyHash,
      byte[] prefix,
      byte[] from,
      long version,
      boolean isOfAQuery) {
    long last = feed.lastVersion();
    long wanted = feed.isUnchanged(keyHash, version, last) ? last : version;
    boolean isPast = wanted < last - RECENT_VERSIONS;
    var key = new Key(copy, prefix.length, from, isPast);
    Scan scan = scans.getIfPresent(key);
    if (scan != null) {
      long nearest = Math.clamp(wanted, scan.floor(), scan.through());
      if (feed.isUnchanged(keyHash, wanted, nearest)) {
        return scan.at(nearest);
      }
    }
    long floor = isPast ? wanted : Math.max(0, last - RECENT_VERSIONS);
    long through = isPast ? wanted : last;
    List<byte[]> later =
        scan == null
                || (scan.isOneBucket() && through - scan.through() > VERSIONS_FOR_A_READ)
                || wanted < scan.floor()
            ? null
            : feed.eventsBetween(scan.through(), through);
    if (scan != null && later != null) {
      scan = scan.advance(prefix, from, later, floor, through);
    } else {
      scan = Scan.ofVersions(database, index, prefix, from, floor, through);
      if (isOfAQuery && scan != null && scan.isOneBucket()) {
        hashIndexes.missed(index);
      }
    }
    if (scan == null) {
      scan = Scan.of(database, index, prefix, from, wanted);
    }
    scans.put(key, scan);
    return scan.at(wanted);
  }
}
