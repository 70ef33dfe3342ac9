package org.peerlog.store.rocks.database;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Verifies the checksums of a database's tables. Queries read mostly from hash index files and
 * caches, so damage to a table could otherwise stay hidden until the other copy is lost too.
 *
 * <p>Each table is opened apart from the database, so that a check never holds up closing it.
 */
public final class TableCheck {
  /** A check rests for this many times as long as it has read. */
  private static final int REST_PER_WORK = 3;

  private TableCheck() {}

  /** Stops the store if a table is damaged or missing. */
  public static void run(Database database) throws InterruptedException {
    for (Path table : database.call(TableCheck::tablesOf)) {
      long start = System.nanoTime();
      check(database, table);
      TimeUnit.NANOSECONDS.sleep(REST_PER_WORK * (System.nanoTime() - start));
    }
  }

  /** As {@link #run}, with no rest. */
  static void runAtOnce(Database database) {
    database.call(TableCheck::tablesOf).forEach(table -> check(database, table));
  }

  private static void check(Database database, Path table) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      database.call(db -> rethrowIfInUse(db, table, e));
    }
  }

  /** A merge may have deleted the table. Other errors, such as too many open files, may pass. */
  private static RocksDB rethrowIfInUse(RocksDB db, Path table, RocksDBException error)
      throws RocksDBException {
    if (StoreHealth.isDamage(error) && tablesOf(db).contains(table)) {
      throw error;
    }
    return db;
  }

  private static List<Path> tablesOf(RocksDB db) {
    return db.getLiveFilesMetaData().stream()
        .map(file -> Path.of(file.path(), file.fileName()))
        .toList();
  }
}
