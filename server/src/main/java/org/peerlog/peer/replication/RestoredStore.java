package org.peerlog.peer.replication;

import java.nio.ByteBuffer;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Store;

/**
 * A store that came from a backup has no metadata of its own until it meets its partner, but only a
 * mark. That has the backup's stamp, and says where its writes that had not been confirmed begin.
 * They may then be given up on the same proof as at the disk that the backup was taken from.
 */
public final class RestoredStore {
  /** What {@link Epochs} saves is a whole number of longs. Store format 3 had no stamp here. */
  private static final int MARK_BYTES = 2 * Long.BYTES + 1;

  private RestoredStore() {}

  /** Call it after a restore, with the last version that was on both disks. */
  public static void mark(Store store, long confirmed, long stamp) {
    if (store.metadata().length == 0) {
      store.saveInterimMetadata(
          ByteBuffer.allocate(MARK_BYTES).putLong(confirmed).putLong(stamp).array());
    }
  }

  static boolean isMarked(Store store) {
    return store.metadata().length % Long.BYTES != 0;
  }

  /** True also of a new store. */
  static boolean hasNoPast(Store store) {
    return store.metadata().length == 0 || isMarked(store);
  }

  /** For a store with no past: the last entry that can't be given up. */
  static long lastConfirmed(Store store) {
    byte[] mark = store.metadata();
    return mark.length == 0 ? store.lastVersion() : ByteBuffer.wrap(mark).getLong();
  }

  /** For a store with no past. */
  static long stamp(Store store) {
    byte[] mark = store.metadata();
    return mark.length == MARK_BYTES ? ByteBuffer.wrap(mark).getLong(Long.BYTES) : Roster.NO_STAMP;
  }
}
