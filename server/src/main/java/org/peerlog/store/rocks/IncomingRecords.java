package org.peerlog.store.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Reception;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.database.MetadataKeys;
import org.peerlog.store.rocks.database.StoreFolder;
import org.peerlog.store.rocks.database.StoreHealth;
import org.peerlog.store.rocks.database.Tuning;
import org.peerlog.store.rocks.facts.Events;
import org.peerlog.store.rocks.facts.OrderedWriter;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.value.ByteReader;
import org.peerlog.value.MalformedException;

/**
 * Builds a new database in a scratch folder, from another copy's {@link Records}.
 *
 * <p>Invariant: every record is checked before it is saved, and this node makes all the files and
 * buckets itself. So RocksDB never reads bytes of another node's choosing, and no later reader
 * meets anything larger than a log entry could have made.
 */
final class IncomingRecords implements Reception {
  /** About how much heap a batch takes. It may take twice that, to end between buckets. */
  private static final int BATCH_BYTES = 1 << 20;

  private static final int RECORD_OVERHEAD = 48;

  /** Far more than any store has had, and far from the highest int. */
  private static final int MOST_INDEX_IDS = 1 << 29;

  /** A sweep reads them all. To leave the later ones out only makes their versions expire later. */
  private static final int MOST_MARKS = 1 << 15;

  private static final long MOST_VERSIONS = 1L << 60;

  private final Path folder;
  private final StoreHealth health;
  private final Consumer<Path> adopt;
  private final Database database;
  private final OrderedWriter writer = new OrderedWriter();
  private final List<Map.Entry<byte[], byte[]>> records = new ArrayList<>();
  private final List<byte[]> events = new ArrayList<>();
  private int batchBytes;
  private byte[] lastKey = {};
  private int marks;
  private Schema lastReadable = Schema.empty();
  private boolean hasUnreadableRules;
  private @Nullable Progress progress;

  // Both are null until the first event.
  private @Nullable IndexWalk indexes;
  private @Nullable StoredIndex index;

  IncomingRecords(Path folder, Tuning tuning, StoreHealth health, Consumer<Path> adopt) {
    this.folder = folder;
    this.health = health;
    this.adopt = adopt;
    try {
      this.database = new Database(folder, tuning, new StoreHealth(folder));
    } catch (StoreFailedException e) {
      throw stop(e);
    }
  }

  @Override
  public void take(byte[] piece) {
    var in = new ByteReader(piece);
    if (progress == null) {
      progress = Progress.decode(Records.getValue(in)).withEmptyLog();
      require(
          0 <= progress.oldestVersion()
              && progress.oldestVersion() <= progress.lastVersion()
              && progress.lastVersion() < MOST_VERSIONS,
          "impossible versions");
    }
    try {
      while (in.remaining() > 0) {
        takeRecord(in, progress.lastVersion());
      }
      save();
    } catch (StoreFailedException e) {
      throw stop(e);
    }
  }

  private void takeRecord(ByteReader in, long lastVersion) {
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
    if (batchBytes > (space == 0 ? 1 : 2) * BATCH_BYTES) {
      save();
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
      save();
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

  private void takeEvent(byte[] event, StoredIndex owner, long lastVersion) {
    require(
        owner.admits(event) && Events.version(Events.stamp(event)) <= lastVersion,
        "a fact that does not fit its relation, or is from after its last version");
    if (batchBytes > BATCH_BYTES && !Events.sameBucket(event, lastKey)) {
      save();
    }
    events.add(event);
  }

  private void save() {
    database.writeUnsynced(
        batch -> {
          records.forEach(record -> batch.put(record.getKey(), record.getValue()));
          writer.write(batch, events);
        });
    records.clear();
    events.clear();
    batchBytes = 0;
  }

  @Override
  public void commit() {
    if (progress == null) {
      throw new MalformedException("the checkpoint is empty");
    }
    require(
        !hasUnreadableRules, "rules that this release can't read; use the release that made it");
    byte[] encoded = progress.encode();
    try {
      database.write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), encoded));
      database.close();
      StoreFolder.sync(folder);
    } catch (StoreFailedException e) {
      throw stop(e);
    } catch (IOException e) {
      throw health.stop(e);
    }
    adopt.accept(folder);
  }

  /** The disk is at fault, but the store's own files are not damaged, and must not be set aside. */
  private StoreFailedException stop(StoreFailedException failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return health.stop(new IOException(cause.getMessage(), failure));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new MalformedException("the checkpoint has " + otherwise);
    }
  }

  @Override
  public void close() {
    database.close();
    StoreFolder.deleteScratch(folder);
  }
}
