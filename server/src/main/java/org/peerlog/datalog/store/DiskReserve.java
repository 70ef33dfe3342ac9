package org.peerlog.datalog.store;

import java.io.File;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's budget for its disk: the free space that each kind of work must leave. A disk that fills
 * up stops every store on it, so whatever may write much asks here first.
 *
 * <p>Invariant: as the disk fills, work stops in the reverse order of these constants, and none
 * takes the room that a merge under way will need.
 */
public enum DiskReserve {
  /** For a log entry. The rest is for notes, tokens, and moving write buffers to tables. */
  WRITE(32),

  /** For a merge of tables, or a sweep of old versions. Each gives room back only at its end. */
  MERGE(64),

  /** For an upload or a rebuild, which leaves room for small writes, such as a revocation. */
  BULK(128),

  /** For a hash index. */
  INDEX(256),

  /** For a query's temporary files, and for kept tables, which also give way. */
  QUERY(1024);

  /** Room that is promised to work which can't be stopped halfway. */
  public interface Claim {
    /** What it has yet to write, at most. */
    long remainingBytes();
  }

  /** Of the whole process, as the disk is. */
  private static final Set<Claim> CLAIMS = ConcurrentHashMap.newKeySet();

  private final long keptBytes;

  DiskReserve(long keptMib) {
    this.keptBytes = keptMib << 20;
  }

  /** Whether a failure's message tells of a disk that has filled up all the same. */
  public static boolean isExhausted(String message) {
    return message.contains("No space left") || message.contains("quota exceeded");
  }

  public static void hold(Claim claim) {
    CLAIMS.add(claim);
  }

  public static void release(Claim claim) {
    CLAIMS.remove(claim);
  }

  public long keptBytes() {
    return keptBytes;
  }

  public boolean allows(Path folder, long bytes) {
    return spareBytes(folder) - keptForClaims() >= bytes;
  }

  /** Before any claim is counted. It is negative on a disk that is fuller than this allows. */
  public long spareBytes(Path folder) {
    File disk = folder.toFile();
    long usable = disk.getUsableSpace();
    // A disk that can't be asked has no size. Writing to it will show what is wrong.
    return usable == 0 && disk.getTotalSpace() == 0 ? Long.MAX_VALUE : usable - keptBytes;
  }

  /** A merge soon gives its room back, so no more than a merge's own reserve is kept beyond it. */
  private long keptForClaims() {
    long claimed = 0;
    for (Claim claim : CLAIMS) {
      claimed += claim.remainingBytes();
    }
    return Math.max(0, claimed - Math.max(0, keptBytes - MERGE.keptBytes));
  }

  /**
   * Returns how many it could take.
   *
   * @throws NoRoomException unless the folder's disk can take so many more bytes
   */
  public long require(Path folder, long bytes) {
    long claimed = keptForClaims();
    long spare = spareBytes(folder) - claimed;
    if (spare < bytes) {
      throw new NoRoomException(
          "the disk is too full for it, and needs %d MiB free"
              .formatted(Math.ceilDiv(keptBytes + claimed + bytes, 1 << 20)));
    }
    return spare;
  }
}
