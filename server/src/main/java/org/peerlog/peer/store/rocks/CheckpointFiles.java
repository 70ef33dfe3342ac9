package org.peerlog.peer.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.StoreFolder;

/**
 * RocksDB's checkpoint, which is mostly hard links, and a list of its contents. RocksDB's checksums
 * show a damaged file, but only the list shows every short or missing one.
 */
record CheckpointFiles(Path scratch, long version, List<Path> files, Path epochs, Database source)
    implements Checkpoint {
  static final String CONTENTS = "CONTENTS";
  private static final String FOLDER = "checkpoint";

  /** No write may run meanwhile. */
  static CheckpointFiles of(StoreState state, int format, Path scratch) throws IOException {
    Path folder = scratch.resolve(FOLDER);
    state.database().writeUnsynced(state.servedTimes()::writeTo); // No entry has saved the last.
    state.database().renewManifest();
    long version =
        state
            .database()
            .call(
                db -> {
                  try (var checkpoint = org.rocksdb.Checkpoint.create(db)) {
                    checkpoint.createCheckpoint(folder.toString());
                  }
                  return state.progress().lastVersion();
                });
    Files.writeString(
        folder.resolve(CONTENTS), StoreFolder.formatLine(format) + describe(folder, version));
    Path epochs = scratch.resolve("epochs");
    state.log().writeEpochs(epochs);
    return new CheckpointFiles(scratch, version, list(folder), epochs, state.database());
  }

  @Override
  public void verify() throws IOException {
    try {
      source.verifyCheckpoint(scratch.resolve(FOLDER));
    } catch (StoreFailedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** What the list of contents should say. Empty files are left out, so they need not be sent. */
  static String describe(Path folder, long version) throws IOException {
    return describeFiles(folder) + "version " + version + "\n";
  }

  static String describeFiles(Path folder) throws IOException {
    var text = new StringBuilder();
    for (Path file : list(folder)) {
      if (!file.endsWith(CONTENTS) && Files.size(file) > 0) {
        text.append(file.getFileName()).append(' ').append(Files.size(file)).append('\n');
      }
    }
    return text.toString();
  }

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  @Override
  public void close() {
    StoreFolder.deleteScratch(scratch);
  }
}
