package org.peerlog.peer.store.rocks;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * How far an unfinished transfer has got. Its database has this in place of its {@link Progress}.
 *
 * <p>Invariant: it is between two buckets. A sweep at the sender may drop a fact's addition and
 * removal together, so no fact's history may come half from before that, and half from after.
 *
 * @param epoch that of the progress's last version
 * @param tables for {@link org.peerlog.peer.store.rocks.database.TableFiles#resume}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record Bookmark(Progress progress, long epoch, byte[] lastEvent, byte[] tables) {
  static @Nullable Bookmark read(Database database) {
    return database.get(MetadataKeys.PROGRESS.prefix()) instanceof byte[] saved
        ? decode(saved)
        : null;
  }

  /**
   * @throws org.peerlog.datalog.value.MalformedException if it is none, as a finished progress is
   *     not
   */
  static Bookmark decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    return new Bookmark(Progress.decode(in), in.getLong(), Records.getValue(in), in.getBytes());
  }

  byte[] encode() {
    byte[] start = progress.encode();
    return new ByteWriter(64)
        .putRaw(start, 0, start.length)
        .putLong(epoch)
        .putBytes(lastEvent)
        .putBytes(tables)
        .toArray();
  }
}
