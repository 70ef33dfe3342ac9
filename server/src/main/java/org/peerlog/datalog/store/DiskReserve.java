package org.peerlog.datalog.store;

import java.io.File;
import java.nio.file.Path;

/**
 * The free space that a change must leave, at every copy. A disk that fills up stops every store on
 * it, so each change asks here first.
 */
public enum DiskReserve {
  /** For a log entry. The rest is for notes, tokens, and moving write buffers to tables. */
  WRITE(32),

  /** For an upload or a rebuild, which leaves room for small writes, such as a revocation. */
  BULK(128);

  private final long keptBytes;

  DiskReserve(long keptMib) {
    this.keptBytes = keptMib << 20;
  }

  /** Whether a failure's message tells of a disk that has filled up all the same. */
  public static boolean isExhausted(String message) {
    return message.contains("No space left") || message.contains("quota exceeded");
  }

  public boolean allows(Path folder, long bytes) {
    return spareBytes(folder) >= bytes;
  }

  private long spareBytes(Path folder) {
    File disk = folder.toFile();
    long usable = disk.getUsableSpace();
    // A disk that can't be asked has no size. Writing to it will show what is wrong.
    return usable == 0 && disk.getTotalSpace() == 0 ? Long.MAX_VALUE : usable - keptBytes;
  }

  /**
   * Returns how many it could take.
   *
   * @throws NoRoomException unless the folder's disk can take so many more bytes
   */
  public long require(Path folder, long bytes) {
    long spare = spareBytes(folder);
    if (spare < bytes) {
      throw new NoRoomException(
          "the disk is too full for it, and needs %d MiB free"
              .formatted(Math.ceilDiv(keptBytes + bytes, 1 << 20)));
    }
    return spare;
  }
}
