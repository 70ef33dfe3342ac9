package org.peerlog.peer.store.rocks.facts;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Cursor;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.rocksdb.RocksDBException;

/**
 * Walks an index, and gives each leading value's <i>holding</i>: the facts that it has at one
 * version, without their history. A holding is a number of rows, and their rests.
 */
public final class Holdings {
  public interface Sink {
    /**
     * @param holding is reused afterwards
     */
    void accept(Value lead, ByteWriter holding) throws IOException;
  }

  /** As a number of rows: they are too many for a holding, and must be scanned. */
  private static final int LARGE = 0;

  /** An iterator keeps old files alive, and the database from closing. */
  private static final int SLICE_BUCKETS = 4096;

  private final StoredIndex index;
  private final long version;
  private final Sink sink;
  private final ByteWriter holding = new ByteWriter(256);
  private final ByteWriter rests = new ByteWriter(256);

  private Holdings(StoredIndex index, long version, Sink sink) {
    this.index = index;
    this.version = version;
    this.sink = sink;
  }

  /** Leading values that have no facts may be left out. */
  public static void walk(Database database, StoredIndex index, long version, Sink sink)
      throws IOException {
    var holdings = new Holdings(index, version, sink);
    try {
      for (byte[] next = MetadataKeys.space(index.id()); next != null; ) {
        byte[] from = next;
        next = database.<byte @Nullable []>scanOnce(index.id(), it -> holdings.walkSlice(it, from));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns where the next slice starts. */
  private byte @Nullable [] walkSlice(Cursor cursor, byte[] from) throws RocksDBException {
    byte[] space = MetadataKeys.space(index.id());
    cursor.seek(from);
    for (int buckets = 0; cursor.isValid(); buckets++) {
      byte[] key = cursor.key();
      if (!MetadataKeys.startsWith(key, space)) {
        break;
      }
      if (buckets == SLICE_BUCKETS) {
        return key;
      }
      int bucketLength = Events.bucketLength(key);
      if (bucketLength == key.length) {
        giveBucket(key, cursor.value());
        cursor.next();
      } else {
        byte[] pastSpills = Arrays.copyOf(key, bucketLength + 1);
        pastSpills[bucketLength] = Events.SLOTS;
        cursor.seek(pastSpills);
      }
    }
    return null;
  }

  private void giveBucket(byte[] key, byte[] value) {
    Bucket.Survey survey = Bucket.survey(value);
    for (int large = survey.spilled(); large != 0; large &= large - 1) {
      give(key, Integer.numberOfTrailingZeros(large), LARGE, value, 0, 0);
    }
    var bucket = new Bucket(value);
    while (bucket.nextRun()) {
      if ((survey.plain() >> bucket.slot() & 1) == 1 && Events.version(bucket.stamp()) <= version) {
        give(key, bucket.slot(), bucket.count(), value, bucket.offset(), bucket.length());
      }
    }
    if (survey.mixed() != 0) {
      replay(key, new Bucket(value).events(key, index, survey.mixed()));
    }
  }

  private void replay(byte[] key, List<byte[]> events) {
    events.removeIf(event -> Events.version(Events.stamp(event)) > version);
    List<byte[]> facts = Events.needed(events, version);
    int rest = key.length + 1;
    for (int from = 0, to = 0; from < facts.size(); from = to) {
      int slot = facts.get(from)[key.length];
      rests.clear();
      for (; to < facts.size() && facts.get(to)[key.length] == slot; to++) {
        rests.putRaw(facts.get(to), rest, Events.factLength(facts.get(to)) - rest);
      }
      give(key, slot, to - from, rests.array(), 0, rests.size());
    }
  }

  private void give(byte[] key, int slot, int rows, byte[] bytes, int offset, int length) {
    holding.clear();
    if (rows > Snapshot.PAGE_ROWS) {
      holding.putVarint(LARGE);
    } else {
      holding.putVarint(rows).putRaw(bytes, offset, length);
    }
    try {
      sink.accept(Events.lead(key, slot), holding);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The facts of a holding that match a key; null if they must be scanned.
   *
   * @param distinct whether to skip a fact that has the same next column as the one before
   */
  public static @Nullable Page read(
      ByteReader in, StoredIndex index, Value[] key, boolean distinct) {
    int count = in.getInt();
    if (count == LARGE) {
      return null;
    }
    byte[] wanted = key.length > 1 ? Events.encodeRest(key) : null;
    var cells = new Value[count * index.arity()];
    byte[] seen = null;
    int rows = 0;
    for (int i = 0; i < count; i++) {
      if ((wanted == null || in.isAt(wanted)) && (seen == null || !in.isAt(seen))) {
        index.readRow(key[0], in, cells, rows++);
        if (distinct && i + 1 < count) {
          seen = Events.encodeRest(index.keyOf(cells, rows - 1, key.length + 1));
        }
      } else {
        index.skipRest(in);
      }
    }
    return new Page(rows == count ? cells : Arrays.copyOf(cells, rows * index.arity()), rows, null);
  }
}
