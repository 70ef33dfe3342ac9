package org.peerlog.peer.store.rocks;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * By when, on this node's wall clock, each version was being served. An audit record's date is
 * checked against that. A time is saved with the next entry, so that it costs no write of its own,
 * and until then it is in a small file.
 *
 * <p>Invariant: a time that is lost makes a version seem to have been the latest for longer than it
 * was, and never for less, so it can't discredit an honest record.
 */
final class ServedTimes {
  /** Times are rounded up to this, so that a busy peer saves few. */
  private static final long STEP_MILLIS = 100;

  /** Taken off the time of a write that was found with none, and so may be of any age. */
  private static final long FOUND = 1;

  private static final int MOST_RECENT = 64;

  private record Served(long millis, long version) {}

  /**
   * The last times, in order. Every form asks for the time of each version that it reads, and a
   * busy peer is read at several at once.
   *
   * @param after they tell all that the disk could of the versions after this one
   */
  private record Recent(long after, List<Served> times) {
    Recent with(Served next) {
      List<Served> longer = new ArrayList<>(times);
      while (!longer.isEmpty() && longer.getLast().millis >= next.millis) {
        longer.removeLast();
      }
      longer.add(next);
      long forgotten = longer.size() > MOST_RECENT ? longer.removeFirst().version : 0;
      return new Recent(Math.max(after, forgotten), longer);
    }

    Recent onlyAfter(long version) {
      return new Recent(Math.max(after, version), times);
    }

    /** 0 if it is not among them. */
    long firstMillisOf(long version) {
      long millis = 0;
      for (int i = times.size() - 1; i >= 0 && times.get(i).version >= version; i--) {
        millis = times.get(i).millis;
      }
      return version > after ? millis : 0;
    }
  }

  private final Database database;
  private final Log log;
  private volatile Served newest = new Served(0, 0);
  private volatile Served lastAsked = newest;
  private final AtomicReference<Recent> recent = new AtomicReference<>(new Recent(0, List.of()));
  private long versionAtOpening;

  ServedTimes(Database database, Log log) {
    this.database = database;
    this.log = log;
  }

  /** Takes what {@link #add} last returned, unless it is of another history. */
  void recover(byte[] saved, long lastVersion) {
    versionAtOpening = lastVersion;
    askTheDiskThrough(lastVersion);
    if (saved.length == 3 * Long.BYTES) {
      ByteBuffer in = ByteBuffer.wrap(saved);
      var served = new Served(in.getLong(), in.getLong());
      if (served.version <= lastVersion && log.epochAt(served.version) == in.getLong()) {
        newest = served;
      }
    }
  }

  boolean has(long version) {
    return version <= newest.version;
  }

  /** Returns the bytes for the file. */
  byte[] add(long version, long nowMillis) {
    long mark = log.lastWriteBy(version) <= versionAtOpening ? FOUND : 0;
    var next = new Served((nowMillis / STEP_MILLIS + 1) * STEP_MILLIS - mark, version);
    recent.updateAndGet(before -> before.with(next));
    newest = next;
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(newest.millis)
        .putLong(version)
        .putLong(log.epochAt(version))
        .array();
  }

  void writeTo(AtomicWrite batch) throws RocksDBException {
    Served last = newest;
    if (last.version > 0) {
      batch.put(MetadataKeys.SERVED.at(last.millis), Database.number(last.version));
    }
  }

  /** 0 if none is known to have been. */
  long versionServedBy(long millis) {
    Served last = newest;
    if (last.version > 0 && last.millis <= millis) {
      return last.version;
    }
    return database.iterate(iterator -> seek(iterator, millis));
  }

  private static long seek(RocksIterator iterator, long millis) throws RocksDBException {
    iterator.seekForPrev(MetadataKeys.SERVED.at(millis));
    return Database.isAt(iterator, MetadataKeys.SERVED.prefix())
        ? ByteBuffer.wrap(iterator.value()).getLong()
        : 0;
  }

  /**
   * 0 if it is not known. A copy that has caught up has an earlier time from its partner. A write
   * that was {@link #FOUND} counts as no fresher than the one before it.
   */
  long millisOf(long version) {
    Served known = lastAsked;
    Served last = newest;
    if (version == 0 || version > last.version) {
      return 0;
    }
    long lately = recent.get().firstMillisOf(version);
    if (lately > 0 && lately % STEP_MILLIS == 0) {
      return lately;
    }
    if (known.version != version) {
      boolean isFirst = versionServedBy(last.millis - 1) < version;
      long millis = isFirst ? last.millis : firstMillisOf(version);
      while (millis % STEP_MILLIS == STEP_MILLIS - FOUND && versionServedBy(millis - 1) > 0) {
        millis = Math.min(millis - 1, firstMillisOf(versionServedBy(millis - 1)));
      }
      known = new Served(millis, version);
      lastAsked = known;
    }
    return known.millis;
  }

  /** By version. Some may be missed if the clock has gone back. */
  Map<Long, Long> between(long fromVersion, long throughVersion) {
    var times = new TreeMap<Long, Long>();
    long start = firstMillisOf(fromVersion);
    database.iterate(
        iterator -> {
          iterator.seek(MetadataKeys.SERVED.at(start));
          for (; Database.isAt(iterator, MetadataKeys.SERVED.prefix()); iterator.next()) {
            long version = ByteBuffer.wrap(iterator.value()).getLong();
            if (version > throughVersion) {
              break;
            }
            if (version >= fromVersion) {
              times.putIfAbsent(version, MetadataKeys.version(iterator.key()));
            }
          }
          return times;
        });
    Served last = newest;
    times.putIfAbsent(last.version, last.millis);
    return times.subMap(fromVersion, true, throughVersion, true);
  }

  /** The records are in the order of time, so a version is found by halving. */
  private long firstMillisOf(long version) {
    Served last = newest;
    return database.iterate(
        iterator -> {
          long low = 0;
          long high = last.version > 0 && last.version >= version ? last.millis : Long.MAX_VALUE;
          while (low < high) {
            long middle = low + (high - low) / 2;
            boolean isNewest = last.version > 0 && last.millis <= middle;
            if ((isNewest ? last.version : seek(iterator, middle)) >= version) {
              high = middle;
            } else {
              low = middle + 1;
            }
          }
          return low;
        });
  }

  private void askTheDiskThrough(long version) {
    recent.updateAndGet(before -> before.onlyAfter(version));
  }

  void addAll(Map<Long, Long> times) {
    times.keySet().forEach(this::askTheDiskThrough);
    database.writeUnsynced(
        batch ->
            times.forEach(
                (version, millis) ->
                    batch.put(MetadataKeys.SERVED.at(millis), Database.number(version))));
  }

  /**
   * @param lastAlike the later versions up to this one get the time of the first that is kept
   */
  void forgetBefore(long version, long lastAlike) {
    askTheDiskThrough(Math.max(version, lastAlike));
    byte[] firstKept = firstKeyFrom(version);
    database.clear(MetadataKeys.SERVED.prefix(), firstKept);
    byte[] firstUnlike = firstKeyFrom(lastAlike + 1);
    if (version < lastAlike && Arrays.compareUnsigned(firstKept, firstUnlike) < 0) {
      database.clear(MetadataKeys.SERVED.at(MetadataKeys.version(firstKept) + 1), firstUnlike);
      database.writeUnsynced(batch -> batch.put(firstKept, Database.number(lastAlike)));
    }
  }

  private byte[] firstKeyFrom(long version) {
    return database.iterate(
        iterator -> {
          byte[] prefix = MetadataKeys.SERVED.prefix();
          for (iterator.seek(prefix); Database.isAt(iterator, prefix); iterator.next()) {
            if (ByteBuffer.wrap(iterator.value()).getLong() >= version) {
              return iterator.key();
            }
          }
          return MetadataKeys.SERVED.at(Long.MAX_VALUE);
        });
  }
}
