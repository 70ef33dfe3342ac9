package org.peerlog.peer.store.rocks.facts;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Cursor;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.rocksdb.RocksDBException;

/** Deletes an index's events of the versions after some version. */
public final class EventEraser {
  private static final int SLICE_BYTES = 1 << 20;

  private EventEraser() {}

  /**
   * Erases one slice, unsynced, and returns where the next starts. Nothing else may write to the
   * index meanwhile.
   */
  public static byte @Nullable [] eraseAfter(
      Database database, int indexId, byte[] from, long version) {
    var next = new AtomicReference<byte @Nullable []>();
    return database.<byte @Nullable []>scanOnce(
        indexId,
        cursor -> {
          cursor.seek(from);
          database.writeUnsynced(batch -> next.set(eraseSlice(cursor, batch, indexId, version)));
          return next.get();
        });
  }

  private static byte @Nullable [] eraseSlice(
      Cursor cursor, AtomicWrite batch, int indexId, long version) throws RocksDBException {
    byte[] space = MetadataKeys.space(indexId);
    for (int bytes = 0; bytes < SLICE_BYTES && cursor.isAt(space); cursor.next()) {
      byte[] key = cursor.key();
      bytes += key.length;
      if (Events.bucketLength(key) == key.length) {
        byte[] value = cursor.value();
        bytes += value.length;
        byte[] kept = Bucket.through(value, version);
        if (kept.length == 0) {
          batch.delete(key);
        } else if (kept.length < value.length) {
          batch.put(key, kept);
        }
      } else if (Events.version(Events.stamp(key)) > version) {
        batch.delete(key);
      }
    }
    return cursor.isAt(space) ? cursor.key() : null;
  }
}
