package org.peerlog.peer.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.peer.store.rocks.database.Database;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Damages the tables of a running store's replication log. */
public final class LogTables {
  private LogTables() {}

  static void damage(Store store) throws IOException {
    for (Path file : of(store)) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[10] ^= 1;
      Files.write(file, bytes, StandardOpenOption.WRITE);
    }
  }

  /** Puts the log in tables, and returns them. */
  public static List<Path> of(Store store) {
    store.checkpoint().close();
    return ((RocksStore) store)
        .database().call(RocksDB::getLiveFilesMetaData).stream()
            .filter(table -> new String(table.columnFamilyName(), UTF_8).equals("log"))
            .map(table -> Path.of(table.path(), table.fileName()))
            .toList();
  }

  /** Damage that keeps RocksDB from opening a table at all. */
  public enum Ruin {
    FOOTER,
    CUT,
    MISSING;

    public void strike(Path table) throws IOException {
      byte[] bytes = Files.readAllBytes(table);
      bytes[bytes.length - 3] ^= 1;
      switch (this) {
        case FOOTER -> Files.write(table, bytes);
        case CUT -> Files.write(table, Arrays.copyOf(bytes, bytes.length / 2));
        case MISSING -> Files.delete(table);
      }
    }
  }

  /** What is left when a merge fails on a log that is being dropped: an error, and sound files. */
  public static void failOnADroppedLog(Store store) throws IOException {
    damage(store);
    ((RocksStore) store).checkTables();
    var corruption = new Status(Status.Code.Corruption, Status.SubCode.None, "");
    Database.Call<RocksDB, RocksDB> nextWrite =
        _ -> {
          throw new RocksDBException("block checksum mismatch", corruption);
        };
    assertThatThrownBy(() -> ((RocksStore) store).database().call(nextWrite))
        .isInstanceOf(StoreDamagedException.class);
  }

  /** A merge is the first to read them, and RocksDB then takes no more writes. */
  public static void damageAndMerge(Store store) throws IOException {
    damage(store);
    Database database = ((RocksStore) store).database();
    try (var all = new CompactRangeOptions()) {
      all.setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
      assertThatThrownBy(
              () ->
                  database.call(
                      db -> {
                        db.compactRange(database.logFamily(), null, null, all);
                        return db;
                      }))
          .isInstanceOf(StoreDamagedException.class);
    }
  }
}
