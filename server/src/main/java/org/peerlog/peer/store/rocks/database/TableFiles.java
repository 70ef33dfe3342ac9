package org.peerlog.peer.store.rocks.database;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileWriter;

/**
 * Writes sorted records straight into table files, for a database to ingest. Each byte is written
 * once, on the caller's thread. Through a database it would be logged, then flushed by a thread
 * that all stores share, and then compacted.
 */
public final class TableFiles implements AutoCloseable {
  /** The files of one column family. */
  private final class Series {
    final int family;
    final long fileBytes;
    final Options options;
    @Nullable SstFileWriter writer;
    long bytes;
    int finished;

    /**
     * @param fileBytes before compression. A file's index is built in memory.
     */
    Series(Tuning tuning, int family, long fileBytes) {
      this.family = family;
      this.fileBytes = fileBytes;
      this.options = new Options(tuning.database(), tuning.families().get(family).getOptions());
    }

    String file(int number) {
      return folder.resolve(family + "-" + number + ".table").toString();
    }

    void put(byte[] key, byte[] value) throws RocksDBException {
      if (writer == null) {
        writer = new SstFileWriter(environment, options);
        writer.open(file(finished));
      }
      writer.put(key, value);
      bytes += key.length + value.length;
      if (bytes >= fileBytes) {
        finish();
      }
    }

    void finish() throws RocksDBException {
      if (writer != null) {
        writer.finish();
        writer.close();
        writer = null;
        bytes = 0;
        finished++;
      }
    }

    void ingest(RocksDB db, ColumnFamilyHandle into) throws RocksDBException {
      if (finished > 0) {
        try (var moving = new IngestExternalFileOptions().setMoveFiles(true)) {
          db.ingestExternalFile(
              into, IntStream.range(0, finished).mapToObj(this::file).toList(), moving);
        }
      }
    }
  }

  private final Path folder;
  private final EnvOptions environment;
  private final List<Series> both;
  private long unsyncedBytes;

  public TableFiles(Path folder, Tuning tuning) throws IOException {
    this.folder = Files.createDirectories(folder);
    environment = new EnvOptions();
    both = List.of(new Series(tuning, 0, 64 << 20), new Series(tuning, 1, 8 << 20));
  }

  /**
   * Goes on after the files that an earlier {@link #sync} left, and overwrites any later ones.
   *
   * @throws RocksDBException if one is missing or damaged
   */
  public void resume(byte[] synced) throws RocksDBException {
    var in = new ByteReader(synced);
    for (Series series : both) {
      series.finished = in.getInt();
      for (int number = 0; number < series.finished; number++) {
        try (var reader = new SstFileReader(series.options)) {
          reader.open(series.file(number));
          reader.verifyChecksum();
        }
      }
    }
  }

  /** The keys must rise. */
  public void put(byte[] key, byte[] value) throws RocksDBException {
    both.get(Tuning.isLong(key) ? 1 : 0).put(key, value);
    unsyncedBytes += key.length + value.length;
  }

  public long unsyncedBytes() {
    return unsyncedBytes;
  }

  public int count() {
    return both.getFirst().finished + both.getLast().finished;
  }

  /** Ends the open files, and returns what {@link #resume} needs. */
  public byte[] sync() throws RocksDBException, IOException {
    var out = new ByteWriter(8);
    for (Series series : both) {
      series.finish();
      out.putVarint(series.finished);
    }
    StoreFolder.sync(folder);
    unsyncedBytes = 0;
    return out.toArray();
  }

  /** Leaves no folder. */
  public void moveInto(Database database) throws RocksDBException, IOException {
    var _ = sync();
    database.call(
        db -> {
          both.getFirst().ingest(db, db.getDefaultColumnFamily());
          both.getLast().ingest(db, database.longFamily());
          database.findLongKeys();
          return db;
        });
    StoreFolder.delete(folder);
  }

  @Override
  public void close() {
    for (Series series : both) {
      if (series.writer != null) {
        series.writer.close();
      }
      series.options.close();
    }
    environment.close();
  }
}
