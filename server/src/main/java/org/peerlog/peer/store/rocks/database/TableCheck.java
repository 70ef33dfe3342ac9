package org.peerlog.peer.store.rocks.database;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.StoreFailedException;
import org.rocksdb.LiveFileMetaData;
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

  /**
   * Stops the store if a table of facts is damaged or missing.
   *
   * @throws LogDamagedException if those are sound, and one of the log is not
   */
  public static void run(Database database) throws InterruptedException {
    for (Path table : tablesOf(database, /* ofLog= */ false)) {
      long start = System.nanoTime();
      stopIfDamaged(database, table);
      TimeUnit.NANOSECONDS.sleep(REST_PER_WORK * (System.nanoTime() - start));
    }
    runOnLog(database);
  }

  /** The first part of {@link #run}, with no rest. */
  public static void runOnFacts(Database database) {
    tablesOf(database, /* ofLog= */ false).forEach(table -> stopIfDamaged(database, table));
  }

  /** The second part of {@link #run}, which is short, since the log has a budget. */
  public static void runOnLog(Database database) {
    for (Path table : tablesOf(database, /* ofLog= */ true)) {
      if (damageOf(database, table, /* ofLog= */ true) instanceof RocksDBException damage) {
        throw new LogDamagedException(damage);
      }
    }
  }

  /**
   * For a database that is closed, and is left as it is.
   *
   * @throws LogDamagedException if only its log is unsound, even in a way that keeps it from
   *     opening
   * @throws StoreFailedException if anything else is, or can't be read
   */
  public static void runOnClosed(Path folder, Tuning tuning, StoreHealth health)
      throws IOException {
    LogCheck.runOnWhole(folder, health); // RocksDB may not read an unsound write-ahead log.
    if (!LogCheck.isSound(folder, tuning)) {
      throw health.stopAsDamaged("its facts fail a check", null);
    }
    byte[] log = tuning.families().getLast().getName();
    try {
      List<LiveFileMetaData> tables =
          Database.readClosed(
              folder, tuning.database(), tuning.families(), RocksDB::getLiveFilesMetaData);
      if (firstError(tablesAmong(tables, log, /* ofLog= */ true)) instanceof RocksDBException e) {
        throw e;
      }
    } catch (RocksDBException e) {
      throw StoreHealth.isDamage(e) ? new LogDamagedException(e) : health.stop(e);
    }
  }

  private static void stopIfDamaged(Database database, Path table) {
    if (damageOf(database, table, /* ofLog= */ false) instanceof RocksDBException damage) {
      database.call(
          _ -> {
            throw damage;
          });
    }
  }

  /** A merge may have deleted the table. Other errors, such as too many open files, may pass. */
  private static @Nullable RocksDBException damageOf(Database database, Path table, boolean ofLog) {
    return !isSoundOnDisk(table)
            && firstError(List.of(table)) instanceof RocksDBException e
            && StoreHealth.isDamage(e)
            && tablesOf(database, ofLog).contains(table)
        ? e
        : null;
  }

  private static @Nullable RocksDBException firstError(List<Path> tables) {
    for (Path table : tables) {
      try {
        verify(table, /* bypassesCache= */ false);
      } catch (RocksDBException e) {
        return e;
      }
    }
    return null;
  }

  /**
   * Reads past the page cache, from which the tables would push the hash index files. False proves
   * nothing, since some file systems can't be read so.
   */
  private static boolean isSoundOnDisk(Path table) {
    try {
      verify(table, /* bypassesCache= */ true);
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  private static void verify(Path table, boolean bypassesCache) throws RocksDBException {
    try (var options = new Options().setUseDirectReads(bypassesCache);
        var reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    }
  }

  private static List<Path> tablesOf(Database database, boolean ofLog) {
    return database.call(
        db -> tablesAmong(db.getLiveFilesMetaData(), database.logFamily().getName(), ofLog));
  }

  private static List<Path> tablesAmong(List<LiveFileMetaData> all, byte[] log, boolean ofLog) {
    return all.stream()
        .filter(file -> Arrays.equals(file.columnFamilyName(), log) == ofLog)
        .map(file -> Path.of(file.path(), file.fileName()))
        .toList();
  }
}
