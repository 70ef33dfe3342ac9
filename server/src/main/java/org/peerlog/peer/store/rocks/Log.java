package org.peerlog.peer.store.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** The recent entries, for a partner that is behind; and the epoch of every version there was. */
final class Log {
  /** A hostile partner can give each entry of a catch-up an epoch of its own. */
  private static final int EPOCHS_IN_MEMORY = 1024;

  private final Database database;

  /** The latest epochs, by the version of each one's first entry. The others are read from disk. */
  private final ConcurrentNavigableMap<Long, Long> epochs = new ConcurrentSkipListMap<>();

  private volatile boolean hasOlderEpochs;

  /** The last of those, which every query asks for. */
  private volatile Epoch newest = new Epoch(Long.MAX_VALUE, 0);

  private record Epoch(long firstVersion, long number) {}

  Log(Database database) {
    this.database = database;
    database.iterate(
        iterator -> {
          iterator.seekForPrev(MetadataKeys.EPOCH.at(Long.MAX_VALUE));
          for (; isAtEpoch(iterator) && epochs.size() < EPOCHS_IN_MEMORY; iterator.prev()) {
            epochs.put(MetadataKeys.version(iterator.key()), epochOf(iterator));
          }
          return epochs;
        });
    hasOlderEpochs = epochs.size() == EPOCHS_IN_MEMORY;
    noteNewestEpoch();
  }

  private void noteNewestEpoch() {
    if (epochs.lastEntry() instanceof Map.Entry<Long, Long> last) {
      newest = new Epoch(last.getKey(), last.getValue());
    }
  }

  long epochAt(long version) {
    Epoch last = newest;
    if (version >= last.firstVersion) {
      return last.number;
    }
    Map.Entry<Long, Long> start = epochs.floorEntry(version);
    if (start != null || !hasOlderEpochs) {
      return start == null ? 0 : start.getValue();
    }
    return database.iterate(
        iterator -> {
          iterator.seekForPrev(MetadataKeys.EPOCH.at(version));
          return isAtEpoch(iterator) ? epochOf(iterator) : 0;
        });
  }

  /** The last version up to this one that is a write; see {@link Entry#epoch}. */
  long lastWriteBy(long version) {
    long last = version;
    while (last > 0 && epochAt(last) % 2 == 0) {
      last = startOfEpochAt(last) - 1;
    }
    return last;
  }

  private long startOfEpochAt(long version) {
    return database.iterate(
        iterator -> {
          iterator.seekForPrev(MetadataKeys.EPOCH.at(version));
          return isAtEpoch(iterator) ? MetadataKeys.version(iterator.key()) : 1;
        });
  }

  /** A line for each epoch: its first version, and its number. */
  void writeEpochs(Path file) throws IOException {
    try (var out = Files.newBufferedWriter(file)) {
      database.iterate(
          iterator -> {
            for (iterator.seek(MetadataKeys.EPOCH.prefix()); isAtEpoch(iterator); iterator.next()) {
              try {
                out.write(MetadataKeys.version(iterator.key()) + " " + epochOf(iterator) + "\n");
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            }
            return out;
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static boolean isAtEpoch(RocksIterator iterator) throws RocksDBException {
    return Database.isAt(iterator, MetadataKeys.EPOCH.prefix());
  }

  private static long epochOf(RocksIterator iterator) {
    return ByteBuffer.wrap(iterator.value()).getLong();
  }

  /** If the batch is not written the store stops, so the epochs need no undoing. */
  void append(AtomicWrite batch, Entry entry) {
    batch.putIn(database.logFamily().getID(), keyOf(entry), entry.payload());
    if (entry.epoch() != epochAt(entry.version())) {
      beginEpoch(batch, entry.version(), entry.epoch());
    }
  }

  void beginEpoch(AtomicWrite batch, long version, long epoch) {
    batch.put(MetadataKeys.EPOCH.at(version), Database.number(epoch));
    epochs.put(version, epoch);
    noteNewestEpoch();
    if (epochs.size() > EPOCHS_IN_MEMORY) {
      hasOlderEpochs = true;
      epochs.pollFirstEntry();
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
