package org.peerlog.peer.store.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.rocksdb.RocksDBException;

/**
 * Keeps the folder of {@link IncomingRecords} from one transfer to the next.
 *
 * <p>Invariant: only an interruption keeps the folder. After any failure it is deleted, so the same
 * failure can't come back for ever.
 */
final class ResumableReception implements Reception {
  private interface Step {
    void run() throws RocksDBException, IOException;
  }

  private final Path folder;
  private final Tuning tuning;
  private final StoreHealth health;
  private final Forgotten order;
  private final Consumer<Path> adopt;
  private @Nullable IncomingRecords records;
  private boolean isWorthKeeping = true;

  ResumableReception(
      Path folder, Tuning tuning, StoreHealth health, Forgotten order, Consumer<Path> adopt) {
    this.order = order;
    this.folder = folder;
    this.tuning = tuning;
    this.health = health;
    this.adopt = adopt;
  }

  /** See {@link org.peerlog.datalog.store.Store#bookmark}. */
  static byte[] bookmarkIn(Path folder, Tuning tuning) {
    if (Files.exists(folder)) {
      try (var found = new IncomingRecords(folder, tuning)) {
        if (found.bookmark() instanceof Bookmark bookmark) {
          return bookmark.encode();
        }
      } catch (IOException | StoreFailedException | MalformedException _) {
        StoreFolder.deleteScratch(folder);
      }
    }
    return new byte[0];
  }

  @Override
  public void take(byte[] piece) {
    DiskReserve.BULK.require(Objects.requireNonNull(folder.getParent()), piece.length);
    run(
        () -> {
          if (records == null) {
            if (!Records.continuesAnother(piece)) {
              StoreFolder.delete(folder);
            }
            records = new IncomingRecords(folder, tuning);
          }
          records.take(piece);
          isWorthKeeping = true;
        });
  }

  @Override
  public void commit(Consumer<Contents> check) {
    if (!(records instanceof IncomingRecords whole)) {
      throw new MalformedException("the checkpoint is empty");
    }
    var database = new Path[1];
    run(() -> database[0] = whole.finish(order, check));
    adopt.accept(database[0]);
  }

  /** The disk is at fault, but the store's own files are not damaged, and must not be set aside. */
  private void run(Step step) {
    isWorthKeeping = false;
    try {
      step.run();
    } catch (RocksDBException | IOException | StoreFailedException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      throw health.stop(new IOException(cause.getMessage(), failure));
    }
  }

  @Override
  public void close() {
    try (IncomingRecords open = records) {
      records = null;
      if (open != null && isWorthKeeping) {
        open.suspend();
      }
    } catch (RocksDBException | IOException | StoreFailedException _) {
      isWorthKeeping = false;
    }
    if (!isWorthKeeping) {
      StoreFolder.deleteScratch(folder);
    }
  }
}
