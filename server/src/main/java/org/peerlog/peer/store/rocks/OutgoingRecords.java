package org.peerlog.peer.store.rocks;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.Cursor;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.Moment;
import org.peerlog.peer.store.rocks.facts.EventCursor;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads a database as {@link Records}. It holds no iterator from one piece to the next. */
final class OutgoingRecords implements Transfer {
  private final Moment moment;
  private final Progress progress;
  private final Queue<MetadataKeys> kinds = new ArrayDeque<>(Records.KINDS);
  private final IndexWalk indexes;
  private @Nullable StoredIndex index;
  private @Nullable Bookmark bookmark;
  private boolean hasBegun;
  private byte[] lastKey = {};

  /** The first key that the last piece had no room for, unless its kind or index was finished. */
  private byte @Nullable [] resume;

  OutgoingRecords(Moment moment, Progress progress) {
    this.moment = moment;
    this.progress = progress;
    this.indexes = new IndexWalk(moment);
  }

  /**
   * Sends only what follows the bookmark, as of its version, unless it names no event that this
   * store could have.
   */
  static OutgoingRecords after(Bookmark bookmark, Moment moment, Progress progress) {
    var records = new OutgoingRecords(moment, progress);
    byte[] event = bookmark.lastEvent();
    for (StoredIndex index = records.indexes.next();
        index != null;
        index = records.indexes.next()) {
      if (admits(index, event)) {
        records.bookmark = bookmark;
        records.kinds.clear();
        records.index = index;
        records.lastKey = event;
        records.resume = Arrays.copyOf(event, Events.bucketLength(event) + 1);
        records.resume[records.resume.length - 1] = Events.SLOTS;
        return records;
      }
    }
    return new OutgoingRecords(moment, progress);
  }

  private static boolean admits(StoredIndex index, byte[] event) {
    try {
      return MetadataKeys.startsWith(event, MetadataKeys.space(index.id())) && index.admits(event);
    } catch (MalformedException _) {
      return false;
    }
  }

  @Override
  public long version() {
    return (bookmark == null ? progress : bookmark.progress()).lastVersion();
  }

  @Override
  public byte @Nullable [] next(int maxBytes) {
    var out = new ByteWriter(1024);
    if (!hasBegun) {
      hasBegun = true;
      if (bookmark == null) {
        out.putBytes(progress.encode());
        index = indexes.next();
      } else {
        out.putBytes(new byte[0]).putVarint(progress.oldestVersion());
      }
    }
    while (!kinds.isEmpty()) {
      resume = moment.<byte @Nullable []>iterate(all -> putKind(all, out, maxBytes));
      if (resume != null) {
        return out.toArray();
      }
      kinds.remove();
    }
    while (index != null) {
      StoredIndex current = index;
      resume =
          moment.<byte @Nullable []>scan(
              current.id(), cursor -> putEvents(cursor, current, out, maxBytes));
      if (resume != null) {
        return out.toArray();
      }
      index = indexes.next();
    }
    return out.size() == 0 ? null : out.toArray();
  }

  private byte @Nullable [] putKind(RocksIterator records, ByteWriter out, int maxBytes)
      throws RocksDBException {
    MetadataKeys kind = kinds.element();
    records.seek(resume == null ? kind.prefix() : resume);
    for (; Database.isAt(records, kind.prefix()); records.next()) {
      byte[] key = records.key();
      if (out.size() >= maxBytes) {
        return key;
      }
      byte[] value = records.value();
      boolean isRefused =
          kind == MetadataKeys.SCHEMA
              && Schema.decodeIfReadable(MetadataKeys.version(key), value) == null;
      putKey(out, key);
      out.putBytes(isRefused ? Schema.unreadable() : value);
    }
    return null;
  }

  private byte @Nullable [] putEvents(
      Cursor cursor, StoredIndex current, ByteWriter out, int maxBytes) throws RocksDBException {
    byte[] space = MetadataKeys.space(current.id());
    var events = new EventCursor(cursor, current, space, resume == null ? space : resume);
    for (byte[] event = events.next(); event != null; event = events.next()) {
      if (Arrays.equals(event, lastKey)) {
        continue; // A large write may have had the same row in two of its slices.
      }
      if (Events.version(Events.stamp(event)) > version()) {
        continue;
      }
      if (out.size() >= maxBytes) {
        return event;
      }
      putKey(out, event);
    }
    return null;
  }

  private void putKey(ByteWriter out, byte[] key) {
    Records.putKey(out, lastKey, key);
    lastKey = key;
  }

  @Override
  public void close() {
    moment.close();
  }
}
