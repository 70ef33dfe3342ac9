package org.peerlog.store.rocks;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.peerlog.store.Entry;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/** The recent entries, for a partner that is behind; and the epoch of every version there was. */
final class Log {
  private final Database database;

  /** By the version of each one's first entry. */
  private final ConcurrentNavigableMap<Long, Long> epochs = new ConcurrentSkipListMap<>();

  Log(Database database) {
    this.database = database;
    epochs.putAll(database.numbers(Keys.EPOCH));
  }

  long epochAt(long version) {
    Map.Entry<Long, Long> start = epochs.floorEntry(version);
    return start == null ? 0 : start.getValue();
  }

  /** If the batch is not written the store stops, so the epochs need no undoing. */
  void append(WriteBatch batch, Entry entry) throws RocksDBException {
    batch.put(database.logFamily(), Keys.ENTRY.at(entry.version()), entry.payload());
    if (entry.epoch() != epochAt(entry.version())) {
      batch.put(Keys.EPOCH.at(entry.version()), Database.number(entry.epoch()));
      epochs.put(entry.version(), entry.epoch());
    }
  }

  void trim(WriteBatch batch, long fromVersion, long untilVersion) throws RocksDBException {
    if (fromVersion < untilVersion) {
      batch.deleteRange(
          database.logFamily(), Keys.ENTRY.at(fromVersion), Keys.ENTRY.at(untilVersion));
    }
  }

  List<Entry> read(long fromVersion, long lastVersion, int maxBytes) {
    return database.call(
        db -> {
          List<Entry> entries = new ArrayList<>();
          try (RocksIterator iterator = db.newIterator(database.logFamily())) {
            iterator.seek(Keys.ENTRY.at(fromVersion));
            long bytes = 0;
            for (long version = fromVersion;
                version <= lastVersion
                    && bytes <= maxBytes
                    && Database.isAt(iterator, Keys.ENTRY.at(version));
                version++, iterator.next()) {
              entries.add(new Entry(version, epochAt(version), iterator.value()));
              bytes += entries.getLast().payload().length;
            }
          }
          return entries;
        });
  }
}
