package org.peerlog.peer.store.rocks.facts;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.database.Cursor;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.rocksdb.RocksDBException;

/** The events with some prefix, in order, whether they are packed in buckets or have spilled. */
public final class EventCursor {
  private final Cursor cursor;
  private final StoredIndex index;
  private final byte[] prefix;
  private final Deque<byte[]> unpacked = new ArrayDeque<>();
  private byte[] from;
  private byte @Nullable [] key;

  /**
   * @param from the prefix itself, or some bytes that start with it
   */
  public EventCursor(Cursor cursor, StoredIndex index, byte[] prefix, byte[] from)
      throws RocksDBException {
    this.cursor = cursor;
    this.index = index;
    this.prefix = prefix;
    this.from = from;
    seek(from);
  }

  /** Goes on, or back, to the first event that is not before these bytes. */
  void seek(byte[] from) throws RocksDBException {
    this.from = from;
    unpacked.clear();
    if (from.length == MetadataKeys.SPACE_BYTES) {
      cursor.seek(from);
    } else {
      byte[] bucket = Arrays.copyOf(from, Events.bucketLength(from));
      cursor.seek(bucket);
      if (cursor.isValid() && Arrays.equals(cursor.key(), bucket)) {
        unpack(
            bucket, prefix.length > bucket.length ? 1 << prefix[bucket.length] : Events.ALL_SLOTS);
        cursor.seek(from);
      }
    }
    readKey();
  }

  /** Null after the last. */
  public byte @Nullable [] next() throws RocksDBException {
    while (key != null && (unpacked.isEmpty() || Events.ORDER.compare(key, unpacked.peek()) < 0)) {
      byte[] taken = key;
      boolean isBucket = Events.bucketLength(taken) == taken.length;
      if (isBucket) {
        unpack(taken, Events.ALL_SLOTS);
      }
      cursor.next();
      readKey();
      if (!isBucket) {
        return taken;
      }
    }
    return unpacked.poll();
  }

  private void unpack(byte[] bucketKey, int slots) {
    var bucket = new Bucket(cursor.value());
    for (byte[] event : bucket.events(bucketKey, index, slots)) {
      if (Events.isInRange(event, prefix, from)) {
        unpacked.add(event);
      }
    }
  }

  private void readKey() {
    key = cursor.isAt(prefix) ? cursor.key() : null;
  }
}
