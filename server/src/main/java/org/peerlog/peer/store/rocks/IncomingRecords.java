package org.peerlog.peer.store.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.TableFiles;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.OrderedWriter;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.rocksdb.RocksDBException;

/**
 * Builds a new database in a folder of its own, from another copy's {@link Records}.
 *
 * <p>Invariant: every record is checked before it is saved, and this node makes all the files and
 * buckets itself. So RocksDB never reads bytes of another node's choosing, and no later reader
 * meets anything larger than a log entry could have made.
 */
final class IncomingRecords implements AutoCloseable {
  /** About how much heap a batch takes. It may take twice that, to end between buckets. */
  private static final int BATCH_BYTES = 1 << 20;

  private static final int RECORD_OVERHEAD = 48;

  /** A crash costs the transfer about this much. */
  private static final int BOOKMARK_BYTES = 32 << 20;

  /** Beyond this many files, an interruption leaves no further small one. */
  private static final int MOST_SMALL_FILES = 32;

  /** Far more than any store has had, and far from the highest int. */
  private static final int MOST_INDEX_IDS = 1 << 29;

  /** A sweep reads them all. To leave the later ones out only makes their versions expire later. */
  private static final int MOST_MARKS = 1 << 15;

  private static final long MOST_VERSIONS = 1L << 60;

  private record Arrived(Database database, Log log, Progress progress) implements Contents {
    @Override
    public long lastVersion() {
      return progress.lastVersion();
    }

    @Override
    public long lastMac() {
      return progress.lastMac();
    }

    @Override
    public LongPredicate readableVersions() {
      return VersionSpan.readableIn(database, progress);
    }

    @Override
    public SumScan scanSums(FactHasher hasher, LongUnaryOperator weightBefore) {
      return new WeightedSums(database, progress, hasher, weightBefore);
    }

    @Override
    public long epochAt(long version) {
      return log.epochAt(version);
    }

    @Override
    public OptionalLong sum(FactHasher hasher) {
      return new FactSums(database, new Catalog(database).newest(), lastVersion(), hasher).whole();
    }
  }

  private final Path folder;
  private final Database database;
  private final TableFiles tables;
  private final OrderedWriter writer;
  private final List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
  private final List<byte[]> events = new ArrayList<>();
  private int batchBytes;
  private byte[] lastKey = {};

  /** The last event in the tables, if it ends its bucket. */
  private byte @Nullable [] lastOfBucket;

  private int marks;
  private Schema lastReadable = Schema.empty();
  private boolean hasUnreadableRules;
  private @Nullable Progress progress;

  // Both are null until the first event.
  private @Nullable IndexWalk indexes;
  private @Nullable StoredIndex index;

  /** Opens what the folder has, if anything. */
  IncomingRecords(Path folder, Tuning tuning) throws IOException {
    this.folder = Files.createDirectories(folder.resolve("db"));
    this.tables = new TableFiles(folder.resolve("tables"), tuning);
    this.writer = new OrderedWriter(tables);
    try {
      this.database = new Database(this.folder, tuning, new StoreHealth(folder));
    } catch (StoreFailedException e) {
      tables.close();
      throw e;
    }
  }

  /** Null if there is none. */
  @Nullable Bookmark bookmark() {
    return Bookmark.read(database);
  }

  void take(byte[] piece) throws RocksDBException, IOException {
    var in = new ByteReader(piece);
    if (progress == null) {
      byte[] header = Records.getValue(in);
      progress =
          header.length == 0 ? resume(in.getVarint()) : Progress.decode(header).withEmptyLog();
      require(
          0 <= progress.oldestVersion()
              && progress.oldestVersion() <= progress.lastVersion()
              && progress.lastVersion() < MOST_VERSIONS,
          "impossible versions");
    }
    while (in.remaining() > 0) {
      takeRecord(in, progress.lastVersion());
    }
    saveRecords();
    int whole = events.size();
    while (whole > 0 && Events.sameBucket(events.get(whole - 1), lastKey)) {
      whole--;
    }
    saveEvents(whole, /* endsBucket= */ true);
    if (tables.unsyncedBytes() >= BOOKMARK_BYTES) {
      saveBookmark();
    }
  }

  private Progress resume(long oldestVersion) {
    if (!(bookmark() instanceof Bookmark bookmark)) {
      throw new MalformedException("the checkpoint continues one that is not here");
    }
    try {
      tables.resume(bookmark.tables());
    } catch (RocksDBException e) {
      throw new MalformedException(
          "the checkpoint continues one that is damaged: " + e.getMessage());
    }
    lastKey = bookmark.lastEvent();
    lastOfBucket = lastKey;
    return withoutVersionsBefore(oldestVersion, bookmark.progress());
  }

  private Progress withoutVersionsBefore(long oldestVersion, Progress reached) {
    if (oldestVersion <= reached.oldestVersion()) {
      return reached;
    }
    // This mark has them swept.
    records.add(Map.entry(MetadataKeys.MARK.at(oldestVersion), Database.number(0)));
    return reached.retaining(oldestVersion);
  }

  private void takeRecord(ByteReader in, long lastVersion) throws RocksDBException {
    byte[] key = Records.getKey(in, lastKey);
    require(
        key.length > MetadataKeys.SPACE_BYTES && Arrays.compareUnsigned(lastKey, key) < 0,
        "keys that are too short or out of order");
    int space = ByteBuffer.wrap(key).getInt();
    if (space == 0) {
      takeMetadata(key, Records.getValue(in), lastVersion);
    } else {
      takeEvent(key, indexWith(space), lastVersion);
    }
    batchBytes += key.length + RECORD_OVERHEAD;
    lastKey = key;
    if (space == 0 && batchBytes > BATCH_BYTES) {
      saveRecords();
    } else if (batchBytes > 2 * BATCH_BYTES) {
      saveEvents(events.size(), /* endsBucket= */ false);
    }
  }

  private void takeMetadata(byte[] key, byte[] value, long lastVersion) {
    if (MetadataKeys.SCHEMA.isKindOf(key)) {
      require(MetadataKeys.version(key) <= lastVersion, "rules from after its last version");
      checkSchema(Schema.decodeIfReadable(MetadataKeys.version(key), value));
    } else {
      boolean isMark = MetadataKeys.MARK.isKindOf(key);
      require(
          value.length == Long.BYTES
              && (isMark
                  || MetadataKeys.EPOCH.isKindOf(key)
                  || MetadataKeys.SERVED.isKindOf(key)
                  || Arrays.equals(key, MetadataKeys.CLOCK.prefix())),
          "a record that no store has");
      if (isMark && marks == MOST_MARKS) {
        return;
      }
      marks += isMark ? 1 : 0;
    }
    records.add(Map.entry(key, value));
    batchBytes += value.length;
  }

  private void checkSchema(@Nullable Schema schema) {
    hasUnreadableRules = schema == null;
    if (schema != null) {
      require(
          schema.nextId() <= MOST_INDEX_IDS && schema.mayFollow(lastReadable),
          "indexes that its rules can't have");
      lastReadable = schema;
    }
  }

  private StoredIndex indexWith(int id) {
    if (indexes == null) {
      saveRecords();
      indexes = new IndexWalk(database.hold());
      index = indexes.next();
    }
    while (index != null && index.id() != id) {
      index = indexes.next();
    }
    if (index == null) {
      throw new MalformedException("the checkpoint has facts that its rules do not declare");
    }
    return index;
  }

  private void takeEvent(byte[] event, StoredIndex owner, long lastVersion)
      throws RocksDBException {
    require(
        owner.admits(event) && Events.version(Events.stamp(event)) <= lastVersion,
        "a fact that does not fit its relation, or is from after its last version");
    require(
        !events.isEmpty() || lastOfBucket == null || !Events.sameBucket(event, lastOfBucket),
        "more of a bucket that had ended");
    if (batchBytes > BATCH_BYTES && !Events.sameBucket(event, lastKey)) {
      saveEvents(events.size(), /* endsBucket= */ true);
    }
    events.add(event);
  }

  private void saveRecords() {
    if (!records.isEmpty()) {
      database.writeUnsynced(
          batch -> records.forEach(record -> batch.put(record.getKey(), record.getValue())));
      records.clear();
      batchBytes = 0;
    }
  }

  private void saveEvents(int count, boolean endsBucket) throws RocksDBException {
    if (count > 0) {
      List<byte[]> saved = events.subList(0, count);
      writer.write(saved, endsBucket);
      lastOfBucket = endsBucket ? saved.getLast() : null;
      saved.clear();
      batchBytes = events.stream().mapToInt(event -> event.length + RECORD_OVERHEAD).sum();
    }
  }

  /** The transfer has been interrupted. */
  void suspend() throws RocksDBException, IOException {
    if (tables.unsyncedBytes() > 0 && tables.count() < MOST_SMALL_FILES) {
      saveBookmark();
    }
  }

  private void saveBookmark() throws RocksDBException, IOException {
    if (progress != null && lastOfBucket != null && !hasUnreadableRules) {
      long epoch = new Log(database).epochAt(progress.lastVersion());
      byte[] bookmark = new Bookmark(progress, epoch, lastOfBucket, tables.sync()).encode();
      database.write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), bookmark));
    }
  }

  /**
   * Returns the folder of the whole database, which is closed and synced.
   *
   * @param order the receiver's own, of which it may have the only copy
   */
  Path finish(Forgotten order, Consumer<Contents> check) throws RocksDBException, IOException {
    if (progress == null) {
      throw new MalformedException("the checkpoint is empty");
    }
    require(
        !hasUnreadableRules, "rules that this release can't read; use the release that made it");
    if (order.before() > 0 && order.before() <= progress.lastVersion()) {
      progress = withoutVersionsBefore(order.before(), progress);
      records.add(Map.entry(MetadataKeys.FORGOTTEN.prefix(), Retention.encode(order)));
      saveRecords();
    }
    byte[] encoded = progress.encode();
    saveEvents(events.size(), /* endsBucket= */ true);
    database.write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), encoded));
    tables.moveInto(database);
    check.accept(new Arrived(database, new Log(database), progress));
    database.close();
    StoreFolder.sync(folder);
    return folder;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new MalformedException("the checkpoint has " + otherwise);
    }
  }

  @Override
  public void close() {
    tables.close();
    database.close();
  }
}
