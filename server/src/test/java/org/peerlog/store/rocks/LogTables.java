package org.peerlog.store.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.peerlog.store.Store;
import org.peerlog.store.StoreDamagedException;
import org.peerlog.store.rocks.database.Database;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;

/** Damages the tables of a running store's replication log. */
public final class LogTables {
  private LogTables() {}

  static void damage(Store store) throws IOException {
    store.checkpoint().close();
    Database database = ((RocksStore) store).database();
    for (var table : database.call(db -> db.getLiveFilesMetaData())) {
      if (new String(table.columnFamilyName(), UTF_8).equals("log")) {
        Path file = Path.of(table.path(), table.fileName());
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
      }
    }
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
