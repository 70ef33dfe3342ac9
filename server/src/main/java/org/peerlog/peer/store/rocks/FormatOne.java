package org.peerlog.peer.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Converts a database of store format 1, with every version of its facts and rules. That format has
 * long keys among the short ones, and a mark before each schema's next id. The log is left behind,
 * so a partner that lags catches up by a checkpoint.
 *
 * <p>Invariant: the old database is only read. A converted one replaces it in one step, and only
 * once this release is known to read it.
 */
record FormatOne(Tuning tuning, StoreHealth health) {
  static final int NUMBER = 1;

  private static final int RESULT = 4;
  private static final int BATCH_BYTES = 4 << 20;

  /** After a crash, it may find the database converted already. */
  void convertInPlace(Path root, StoreFolder folder) throws IOException {
    if (draft(root, folder) instanceof Path converted) {
      folder.supersede(converted);
    }
    folder.writeFormat(RESULT);
  }

  /** Fails as {@link #convertInPlace} would, and leaves the store as it is. */
  void rehearse(Path root, StoreFolder folder) throws IOException {
    if (draft(root, folder) instanceof Path converted) {
      StoreFolder.deleteScratch(converted);
    }
  }

  private @Nullable Path draft(Path root, StoreFolder folder) throws IOException {
    Path commits = root.toAbsolutePath().resolve("../../commits").normalize();
    if (Files.isDirectory(commits) && hasFiles(commits)) {
      throw health.stop(
          ("is in store format 1, and %s has writes that it may lack. Start the node with the"
                  + " version that wrote it, and stop it cleanly")
              .formatted(commits),
          null);
    }
    Path database = folder.recover(path -> new Database(path, tuning, health).close());
    if (isConverted(database)) {
      return null;
    }
    Path draft = folder.newScratch();
    try {
      copy(database, draft);
      return draft;
    } catch (IOException | RuntimeException e) {
      StoreFolder.deleteScratch(draft);
      throw e;
    }
  }

  /** Fills an empty folder, and syncs it. */
  void copy(Path from, Path to) throws IOException {
    try (var converted = new Database(to, tuning, health)) {
      var _ =
          Database.readClosed(
              from,
              tuning.database(),
              tuning.families().subList(0, 1),
              db -> {
                try (RocksIterator records = db.newIterator()) {
                  for (records.seekToFirst(); Database.isValid(records); ) {
                    converted.writeUnsynced(batch -> copySome(records, batch));
                  }
                }
                return converted;
              });
      var _ = new Catalog(converted); // Its rules must parse.
      byte[] progress = Progress.read(converted).withEmptyLog().encode();
      converted.write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), progress));
    } catch (RocksDBException e) {
      throw health.stop(e);
    } catch (InvalidException | MalformedException e) {
      throw RocksStore.stopAsUnreadable(health, e);
    }
    StoreFolder.sync(to);
  }

  private void copySome(RocksIterator records, AtomicWrite batch) throws RocksDBException {
    for (long bytes = 0; bytes < BATCH_BYTES && Database.isValid(records); records.next()) {
      byte[] key = records.key();
      byte[] value = records.value();
      if (Math.max(key.length, value.length) > Records.MOST_BYTES) {
        throw new MalformedException(
            "a fact or a program has over %d MiB, and could not be sent to another copy"
                .formatted(Records.MOST_BYTES >> 20));
      }
      batch.put(key, MetadataKeys.SCHEMA.isKindOf(key) ? withoutMark(value) : value);
      bytes += key.length + value.length;
    }
  }

  /** The mark is 0, which no next id is. */
  private static byte[] withoutMark(byte[] schema) {
    var in = new ByteReader(schema);
    var out = new ByteWriter(schema.length).putString(in.getString(SizeLimits.SOURCE_BYTES));
    return in.getInt() != 0 ? schema : out.putRaw(schema, in.position(), in.remaining()).toArray();
  }

  private boolean isConverted(Path database) {
    try (var options = new Options()) {
      List<byte[]> families = RocksDB.listColumnFamilies(options, database.toString());
      return families.stream().anyMatch(name -> new String(name, UTF_8).equals("long"));
    } catch (RocksDBException e) {
      throw health.stop(e);
    }
  }

  private static boolean hasFiles(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isPresent();
    }
  }
}
