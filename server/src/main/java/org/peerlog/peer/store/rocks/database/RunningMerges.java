package org.peerlog.peer.store.rocks.database;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import org.peerlog.datalog.store.DiskReserve;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/** The room that one database's merges will yet take. RocksDB tells only of their inputs. */
final class RunningMerges implements DiskReserve.Claim {
  /** So that a busy writer does not list the folder each time. */
  private static final long FRESH_NANOS = 20_000_000;

  private record Sizes(long tables, long inputs, long outputs, long atNanos) {}

  private static final Sizes NONE = new Sizes(0, 0, 0, 0);

  private final File folder;
  private volatile Sizes sizes = NONE;

  RunningMerges(Path folder) {
    this.folder = folder.toFile();
  }

  void review(RocksDB db, List<ColumnFamilyHandle> families, long tableBytes)
      throws RocksDBException {
    long inputs = 0;
    // That count leaves out the merges of named files, which are small.
    if (db.getLongProperty("rocksdb.num-running-compactions") > 0) {
      for (ColumnFamilyHandle family : families) {
        for (LevelMetaData level : db.getColumnFamilyMetaData(family).levels()) {
          inputs +=
              level.files().stream()
                  .filter(SstFileMetaData::beingCompacted)
                  .mapToLong(SstFileMetaData::size)
                  .sum();
        }
      }
    }
    if (inputs == 0) {
      end();
    } else {
      sizes = measure(tableBytes, inputs);
      DiskReserve.hold(this);
    }
  }

  void end() {
    DiskReserve.release(this);
    sizes = NONE;
  }

  /** What the merges have written, and will give back. */
  long borrowedBytes() {
    return sizes.outputs;
  }

  @Override
  public long remainingBytes() {
    Sizes last = sizes;
    if (last.inputs > 0 && System.nanoTime() - last.atNanos > FRESH_NANOS) {
      last = measure(last.tables, last.inputs);
      sizes = last;
    }
    return last.inputs - last.outputs;
  }

  private Sizes measure(long tables, long inputs) {
    long onDisk = 0;
    if (folder.listFiles((_, name) -> name.endsWith(".sst")) instanceof File[] files) {
      for (File file : files) {
        onDisk += file.length();
      }
    }
    return new Sizes(tables, inputs, Math.clamp(onDisk - tables, 0, inputs), System.nanoTime());
  }
}
