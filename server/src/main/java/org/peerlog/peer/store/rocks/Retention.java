package org.peerlog.peer.store.rocks;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.NoRoomException;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Cursor;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.FactWriter;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.rocksdb.RocksDBException;

/**
 * Forgets the versions that were replaced more than the retention time ago. Each pass marks the
 * version that is served with the time; a mark that has grown old says that all before it may go.
 *
 * <p>The time is the store's own: it is saved with the marks, and advances only while the store is
 * open. A wall clock that is wrong for one pass would otherwise erase history for good.
 *
 * <p>Invariant: the oldest version is raised, durably, before any event is dropped, and dropping
 * changes no fact at any version from there on. So a sweep may stop anywhere, and leaves cached
 * scans and hash indexes right. One that has no room on the disk stays owed, and each pass tries it
 * again.
 */
final class Retention {
  /** A sweep reads every fact, so it waits until this part of the retention time is overdue. */
  static final int SWEEPS_PER_RETENTION = 8;

  /** Writes wait while a slice is swept. */
  private static final int SLICE_BYTES = 64 << 10;

  /** A smaller store is not worth a rewrite after each sweep, if those come many times a day. */
  private static final long WORTH_MERGING_BYTES = 16 << 20;

  private final StoreState state;
  private final Database database;
  private final Lock writing;

  Retention(StoreState state, Lock writing) {
    this.state = state;
    this.database = state.database();
    this.writing = writing;
  }

  static Forgotten forgotten(Database database) {
    byte[] saved = database.get(MetadataKeys.FORGOTTEN.prefix());
    if (saved == null) {
      return Forgotten.NOTHING;
    }
    var in = new ByteReader(saved);
    return new Forgotten(in.getLong(), in.getLong());
  }

  static byte[] encode(Forgotten order) {
    return new ByteWriter(16).putLong(order.before()).putLong(order.mac()).toArray();
  }

  /** A mark at the oldest version is what makes the next pass sweep. The caller holds the lock. */
  void forget(Forgotten order) {
    boolean isNew = order.before() > state.progress().oldestVersion();
    long nowMillis = lastPassMillis(database.numbers(MetadataKeys.MARK));
    byte[] saved = encode(order);
    state.retainFrom(
        order.before(),
        batch -> {
          batch.put(MetadataKeys.FORGOTTEN.prefix(), saved);
          if (isNew) {
            batch.put(MetadataKeys.MARK.at(order.before()), Database.number(nowMillis));
          }
        });
  }

  /**
   * @param elapsedMillis since the last pass, or 0 if there was none since the store was opened
   * @param servedVersion later ones have replaced nothing yet, since they may be on one disk only
   */
  void pass(long elapsedMillis, Duration retention, long servedVersion) {
    NavigableMap<Long, Long> marks = database.numbers(MetadataKeys.MARK);
    Progress progress = state.progress();
    boolean isUnmarked =
        servedVersion > progress.oldestVersion() && !marks.containsKey(servedVersion);
    // A copy that has not met its partner can't know which version the partner still serves.
    if (servedVersion == 0 || (marks.isEmpty() && !isUnmarked)) {
      return;
    }
    long nowMillis = lastPassMillis(marks) + elapsedMillis;
    database.writeUnsynced(
        batch -> {
          batch.put(MetadataKeys.CLOCK.prefix(), Database.number(nowMillis));
          if (isUnmarked) {
            batch.put(MetadataKeys.MARK.at(servedVersion), Database.number(nowMillis));
          }
        });
    long expiry = nowMillis - retention.toMillis();
    long overdue = expiry - retention.toMillis() / SWEEPS_PER_RETENTION;
    boolean isSweepOwed = !marks.isEmpty() && marks.firstKey() <= progress.oldestVersion();
    if (!isSweepOwed && (marks.isEmpty() || marks.firstEntry().getValue() > overdue)) {
      return;
    }
    long expired = 0;
    for (Map.Entry<Long, Long> mark : marks.entrySet()) {
      if (mark.getValue() > expiry) {
        break;
      }
      expired = mark.getKey();
    }
    long oldest = Math.min(expired, servedVersion);
    if (oldest > progress.oldestVersion() || isSweepOwed) {
      forgetBefore(Math.max(oldest, progress.oldestVersion()), retention);
    }
  }

  /** A store that has saved no clock goes on from its last mark, or starts at the wall clock. */
  private long lastPassMillis(NavigableMap<Long, Long> marks) {
    if (marks.isEmpty()) {
      return System.currentTimeMillis();
    }
    byte[] saved = database.get(MetadataKeys.CLOCK.prefix());
    return saved == null ? marks.lastEntry().getValue() : ByteBuffer.wrap(saved).getLong();
  }

  private void forgetBefore(long oldest, Duration retention) {
    writing.lock();
    try {
      state.retainFrom(oldest, _ -> {});
    } finally {
      writing.unlock();
    }
    Schema schema = state.catalog().lastBy(oldest);
    // Ids rise, so the indexes that no retained schema has are the gaps in the oldest one's.
    int unused = 1;
    for (int id : schema.indexes().stream().mapToInt(StoredIndex::id).sorted().toArray()) {
      database.clear(MetadataKeys.space(unused), MetadataKeys.space(id));
      unused = id + 1;
    }
    database.clear(MetadataKeys.space(unused), MetadataKeys.space(schema.nextId()));
    // Without their schemas, the installs since the last load pass for loads, so they take its
    // time.
    state.servedTimes().forgetBefore(state.lastLoadBy(oldest), schema.version() - 1);
    database.clear(MetadataKeys.SCHEMA.at(0), MetadataKeys.SCHEMA.at(schema.version()));
    boolean isWorthMerging =
        retention.toDays() > 0
            || database.bytesBetween(MetadataKeys.space(1), MetadataKeys.space(Integer.MAX_VALUE))
                > WORTH_MERGING_BYTES;
    // Until its merge, a sweep only takes room.
    if (isWorthMerging && !database.compactions().hasRoomForAll()) {
      return;
    }
    for (StoredIndex index : schema.indexes()) {
      for (byte[] from = MetadataKeys.space(index.id()); from != null; ) {
        try {
          database.requireRoom(DiskReserve.MERGE, SLICE_BYTES);
        } catch (NoRoomException _) {
          return;
        }
        from = sweep(index, from, oldest);
      }
    }
    sweepSpellings();
    if (isWorthMerging && !database.compactions().mergeAll()) {
      return;
    }
    // Last, so that a sweep that was interrupted is repeated.
    database.clear(MetadataKeys.MARK.at(0), MetadataKeys.MARK.at(oldest + 1));
  }

  private void sweepSpellings() {
    Schema newest = state.catalog().newest();
    state.spellings().keepOnly(newest.indexes(), newest.nextId());
    for (StoredIndex index : newest.indexes()) {
      byte[] from = null;
      do {
        writing.lock();
        try {
          from = state.spellings().sweep(index, from);
        } finally {
          writing.unlock();
        }
      } while (from != null);
    }
  }

  /** Sweeps one slice, and returns where the next starts. */
  private byte @Nullable [] sweep(StoredIndex index, byte[] from, long oldest) {
    writing.lock();
    try {
      return database.<byte @Nullable []>scanOnce(
          index.id(),
          cursor -> {
            cursor.seek(from);
            var next = new AtomicReference<byte @Nullable []>();
            database.writeUnsynced(batch -> next.set(sweepSlice(cursor, batch, index, oldest)));
            return next.get();
          });
    } finally {
      writing.unlock();
    }
  }

  private byte @Nullable [] sweepSlice(
      Cursor cursor, AtomicWrite batch, StoredIndex index, long oldest) throws RocksDBException {
    var writer = new FactWriter(database, oldest, 0);
    byte[] space = MetadataKeys.space(index.id());
    for (int bytes = 0; bytes < SLICE_BYTES && cursor.isAt(space); ) {
      byte[] key = cursor.key();
      bytes += key.length;
      if (Events.bucketLength(key) == key.length) {
        byte[] value = cursor.value();
        if (writer.rewrite(batch, index, key, value, List.of())) {
          // This cursor can't see the events that were moved, and some may precede its next key.
          return Arrays.copyOf(key, key.length + 1);
        }
        bytes += value.length;
        cursor.next();
      } else {
        bytes += key.length * sweepSpilledFact(cursor, batch, oldest);
      }
    }
    return cursor.isAt(space) ? cursor.key() : null;
  }

  /**
   * Its bucket has been rewritten, so all of this fact's events up to the oldest version are here.
   * Later ones may be in the bucket, so those are left alone. Returns how many events it passed.
   */
  private static int sweepSpilledFact(Cursor cursor, AtomicWrite batch, long oldest)
      throws RocksDBException {
    byte[] fact = cursor.key();
    byte[] lastExpired = null;
    int events = 0;
    for (; cursor.isValid() && Events.sameFact(cursor.key(), fact); cursor.next()) {
      events++;
      if (Events.version(Events.stamp(cursor.key())) <= oldest) {
        if (lastExpired != null) {
          batch.delete(lastExpired);
        }
        lastExpired = cursor.key();
      }
    }
    if (lastExpired != null && !Events.added(Events.stamp(lastExpired))) {
      batch.delete(lastExpired);
    }
    return events;
  }
}
