package org.peerlog.peer.store.rocks.database;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.peer.process.OpenFiles;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Whether a store has stopped, and why. It never starts again, though its folder may be opened
 * afresh: after a failed sync, nobody knows what the disk holds.
 */
public final class StoreHealth {
  private final Path folder;
  private final CompletableFuture<StoreFailedException> reported = new CompletableFuture<>();
  private volatile @Nullable StoreFailedException failure;

  public StoreHealth(Path folder) {
    this.folder = folder;
  }

  public void check() {
    StoreFailedException known = failure;
    if (known != null) {
      throw known;
    }
  }

  public void onFailure(Consumer<StoreFailedException> listener) {
    var _ = reported.thenAccept(listener);
  }

  public StoreFailedException stop(Exception cause) {
    return cause instanceof RocksDBException e && isDamage(e)
        ? stopAsDamaged(String.valueOf(e.getMessage()), e)
        : stop(advice(cause) + " (" + cause.getMessage() + ")", cause);
  }

  public StoreFailedException stop(String problem, @Nullable Exception cause) {
    return stopWith(new StoreFailedException("the store in " + folder + " " + problem, cause));
  }

  public StoreFailedException stopAsDamaged(String evidence, @Nullable Exception cause) {
    return stopWith(
        new StoreDamagedException(
            "the store in %s is corrupt (%s)".formatted(folder, evidence), cause));
  }

  /** Returns the first failure, to be thrown. */
  private StoreFailedException stopWith(StoreFailedException next) {
    StoreFailedException first;
    synchronized (this) {
      first = failure;
      if (first == null) {
        first = next;
        failure = first;
      }
    }
    reported.complete(first);
    return first;
  }

  /** For a caller that came too late. This is no failure of the store's. */
  StoreFailedException closed() {
    return new StoreFailedException("the store in " + folder + " was closed or replaced", null);
  }

  /**
   * A flipped bit in a table's footer makes it seem to be in a format that is not supported. A
   * sector that can't be read is lost as surely as one that reads wrongly, whereas a write or a
   * sync that fails says that the disk is no place to rebuild on.
   */
  static boolean isDamage(RocksDBException error) {
    if (OpenFiles.isShortage(error.getMessage())) {
      return false; // RocksDB may report a file that it could not open as corrupt.
    }
    Status.Code code = error.getStatus() == null ? null : error.getStatus().getCode();
    return code == Status.Code.Corruption
        || code == Status.Code.NotSupported
        || String.valueOf(error.getMessage()).contains("No such file")
        || (String.valueOf(error.getMessage()).contains("While pread") && isBadSector(error));
  }

  static boolean isBadSector(Exception failedRead) {
    return String.valueOf(failedRead.getMessage()).contains("Input/output error");
  }

  private static String advice(Exception cause) {
    String message = String.valueOf(cause.getMessage());
    if (DiskReserve.isExhausted(message)) {
      return "has stopped because the disk is full; free some space, and it starts again";
    }
    if (OpenFiles.isShortage(message)) {
      return "has stopped until a file can be opened again; raise the limit on open files";
    }
    if (message.contains("LOCK")) {
      return "is already in use; stop the other node, or give this one a folder of its own";
    }
    return "has stopped because the disk could not be read or written; check the disk and the"
        + " folder's permissions, and restart the node";
  }
}
