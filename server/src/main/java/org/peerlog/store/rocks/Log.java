package org.peerlog.store.rocks;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.peerlog.store.Entry;
import org.peerlog.store.rocks.database.AtomicWrite;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.database.MetadataKeys;
import org.peerlog.value.SizeLimits;

/** The recent entries, for a partner that is behind; and the epoch of every version there was. */
final class Log {
  private final Database database;

  /** By the version of each one's first entry. */
  private final ConcurrentNavigableMap<Long, Long> epochs = new ConcurrentSkipListMap<>();

  Log(Database database) {
    this.database = database;
    epochs.putAll(database.numbers(MetadataKeys.EPOCH));
  }

  long epochAt(long version) {
    Map.Entry<Long, Long> start = epochs.floorEntry(version);
    return start == null ? 0 : start.getValue();
  }

  /** If the batch is not written the store stops, so the epochs need no undoing. */
  void append(AtomicWrite batch, Entry entry) {
    batch.putIn(database.logFamily().getID(), keyOf(entry), entry.payload());
    if (entry.epoch() != epochAt(entry.version())) {
      batch.put(MetadataKeys.EPOCH.at(entry.version()), Database.number(entry.epoch()));
      epochs.put(entry.version(), entry.epoch());
    }
  }

  /** The MAC follows the version in the key, so that the payload need not be copied to join it. */
  private static byte[] keyOf(Entry entry) {
    byte[] version = MetadataKeys.ENTRY.at(entry.version());
    return ByteBuffer.allocate(version.length + Long.BYTES)
        .put(version)
        .putLong(entry.mac())
        .array();
  }

  private static long macIn(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  void trim(AtomicWrite batch, long fromVersion, long untilVersion) {
    if (fromVersion < untilVersion) {
      batch.deleteRangeIn(
          database.logFamily().getID(),
          MetadataKeys.ENTRY.at(fromVersion),
          MetadataKeys.ENTRY.at(untilVersion));
    }
  }

  List<Entry> read(long fromVersion, long lastVersion, int maxBytes) {
    return database.iterateLog(
        iterator -> {
          List<Entry> entries = new ArrayList<>();
          iterator.seek(MetadataKeys.ENTRY.at(fromVersion));
          long bytes = 0;
          for (long version = fromVersion;
              version <= lastVersion
                  && bytes <= maxBytes
                  && entries.size() < SizeLimits.LIST_ITEMS
                  && Database.isAt(iterator, MetadataKeys.ENTRY.at(version));
              version++, iterator.next()) {
            entries.add(
                new Entry(version, epochAt(version), iterator.value(), macIn(iterator.key())));
            bytes += entries.getLast().payload().length;
          }
          return entries;
        });
  }
}
